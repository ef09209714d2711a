// This is the body of an asynchronous function that runs in the dashboard. It returns the actual and the expected result of each case.
const { listIntervals, measureAppends, measureEventRate } = await import("/assets/measurement.js");

function createVoter(name, uptimeSeconds, endOffset, overrides) {
  return { name, role: "voter", state: "replica", leader: "a", uptime_ms: uptimeSeconds * 1000, end_offset: endOffset, ...overrides };
}

function createAppender(role, uptimeSeconds, waits, overrides) {
  return { name: role, role, uptime_ms: uptimeSeconds * 1000, appends: { acknowledged_by_wait_us: waits, failed_count: 0, pending_count: 0, ...overrides } };
}

function createIntervals(previous, current, browserMilliseconds = 1000) {
  return listIntervals({ time: 0, statuses: previous }, { time: browserMilliseconds, statuses: current });
}

function expectRate(expected, ...parameters) {
  return { expected, actual: measureEventRate(createIntervals(...parameters)) ?? "unknown" };
}

function expectAppends(expected, previous, current, gatewayCount, previousStalls) {
  const result = measureAppends(createIntervals(previous, current), gatewayCount, previousStalls);
  return { expected, actual: Object.fromEntries(Object.keys(expected).map((key) => [key, result[key] ?? "unknown"])) };
}

return {
  "the answer waited for a paused follower": expectRate(1000, [createVoter("a", 10, 0)], [createVoter("a", 11, 1000)], 1780),
  "the previous answer waited for a paused follower": expectRate(1000, [createVoter("a", 10, 0)], [createVoter("a", 11, 1000)], 220),
  "one voter commits its backlog": expectRate(1000, [createVoter("a", 10, 5000), createVoter("b", 20, 0)], [createVoter("a", 11, 6000), createVoter("b", 21, 6000)]),
  "one voter is partitioned": expectRate(1000, [createVoter("a", 10, 0), createVoter("b", 10, 0, { leader: null })], [createVoter("a", 11, 1000), createVoter("b", 11, 0, { leader: null })]),
  "there is no quorum": expectRate(0, [createVoter("a", 10, 7, { leader: null })], [createVoter("a", 11, 7, { leader: null })]),
  "a restarted voter learns the end offset": expectRate("unknown", [createVoter("a", 10, 0, { leader: null })], [createVoter("a", 11, 9e9)]),
  "a voter restarts within the interval": expectRate("unknown", [createVoter("a", 0.2, 9e9)], [createVoter("a", 0.7, 0)]),
  "the tab was in the background": expectRate("unknown", [createVoter("a", 10, 0)], [createVoter("a", 40, 30_000)], 30_000),
  "the voters run v0.1.0": expectRate("unknown", [createVoter("a", undefined, 0)], [createVoter("a", undefined, 1000)]),
  "earlier waits do not count": expectAppends(
    { p50: 2, p99: 30, longest: 900 },
    [createAppender("gateway", 10, { 2000: 10, 5000000: 500 })], [createAppender("gateway", 11, { 2000: 200, 30000: 9, 900000: 1, 5000000: 500 })], 1,
  ),
  "a sampled gateway stands for the others": expectAppends(
    { p50: 50, failureRate: 200 },
    [createAppender("gateway", 10, {}), createAppender("voter", 10, {})],
    [createAppender("gateway", 11, { 50000: 10 }, { failed_count: 2 }), createAppender("voter", 11, { 1000: 100 })], 100,
  ),
  "pending appends wait without an answer": expectAppends(
    { p50: "unknown", longest: 3000 },
    [createAppender("gateway", 10, {}, { pending_count: 1 })], [createAppender("gateway", 11, {}, { pending_count: 9 })], 1, new Map([["gateway", 2000]]),
  ),
  "refusals are no short waits": expectAppends(
    { longest: "unknown", failureRate: 40 }, [createAppender("gateway", 10, {})], [createAppender("gateway", 11, {}, { failed_count: 40 })], 1,
  ),
};
