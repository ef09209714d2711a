// Rates and waits come from the difference between two statuses of one member, over that member's own clock.
// The browser's clock would add the time for which /v1/replicas waited for a silent member.

import { staleMilliseconds } from "./tuning.js";

function sumValues(values) {
  return values.reduce((sum, value) => sum + value, 0);
}

// listIntervals pairs the statuses of each member that is in both snapshots, unless a restart has lowered its uptime or they are too far apart.
export function listIntervals(previousSnapshot, snapshot) {
  return snapshot.statuses.flatMap((current) => {
    const previous = previousSnapshot?.statuses.find((status) => status.name === current.name);
    const milliseconds = current.uptime_ms - previous?.uptime_ms;
    return milliseconds > 0 && Math.max(milliseconds, snapshot.time - previousSnapshot.time) <= staleMilliseconds ? { previous, current, milliseconds } : [];
  });
}

// measureEventRate returns events per second, or undefined if that is unknown. It takes the median of the
// voters, because one that resumes after a pause commits its backlog at once.
export function measureEventRate(intervals) {
  const voterIntervals = intervals.filter(({ current }) => current.role === "voter");
  const isCurrent = (status) => status.leader && status.state !== "recovering";
  const rates = voterIntervals
    .filter(({ previous, current }) => isCurrent(previous) && isCurrent(current) && current.end_offset >= previous.end_offset)
    .map(({ previous, current, milliseconds }) => ((current.end_offset - previous.end_offset) * 1000) / milliseconds)
    .sort((a, b) => a - b);
  if (rates.length) return rates[Math.floor((rates.length - 1) / 2)];
  return voterIntervals.length && voterIntervals.every(({ previous, current }) => current.end_offset === previous.end_offset) ? 0 : undefined;
}

// findPercentile takes buckets in ascending order.
function findPercentile(buckets, fraction) {
  let remainingCount = fraction * sumValues(buckets.map((bucket) => bucket.count));
  return buckets.find((bucket) => (remainingCount -= bucket.count) <= 0)?.milliseconds;
}

// measureAppends describes the appends of the members in intervals, or returns undefined if none takes appends. Each
// gateway stands for an equal share of gatewayCount. previousStalls is the property stalls of the preceding result.
export function measureAppends(intervals, gatewayCount, previousStalls) {
  const measured = intervals.filter(({ previous, current }) => previous.appends && current.appends);
  if (measured.length === 0) return undefined;
  const sampledGatewayCount = measured.filter(({ current }) => current.role === "gateway").length;
  const buckets = [];
  // stalls maps a member's name to the time for which it has had pending appends and has answered none.
  const stalls = new Map();
  let failureRate = 0;
  for (const { previous, current, milliseconds } of measured) {
    const weight = current.role === "gateway" ? Math.max(1, gatewayCount / sampledGatewayCount) : 1;
    const added = Object.entries(current.appends.acknowledged_by_wait_us)
      .map(([wait, count]) => ({ milliseconds: wait / 1000, count: weight * (count - (previous.appends.acknowledged_by_wait_us[wait] ?? 0)) }))
      .filter((bucket) => bucket.count > 0);
    const failedCount = Math.max(0, current.appends.failed_count - previous.appends.failed_count);
    buckets.push(...added);
    failureRate += (weight * failedCount * 1000) / milliseconds;
    if (added.length === 0 && failedCount === 0 && previous.appends.pending_count > 0) {
      stalls.set(current.name, (previousStalls?.get(current.name) ?? 0) + milliseconds);
    }
  }
  buckets.sort((a, b) => a.milliseconds - b.milliseconds);
  return {
    sampledGatewayCount, voterCount: measured.length - sampledGatewayCount, failureRate, stalls,
    p50: findPercentile(buckets, 0.5),
    p99: findPercentile(buckets, 0.99),
    longest: Math.max(buckets.at(-1)?.milliseconds ?? 0, ...stalls.values()) || undefined,
  };
}
