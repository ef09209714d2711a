import { Chart } from "./chart.js";
import { createElement, getElement, setText, updateChildren } from "./dom.js";
import { formatCount, formatNumber } from "./format.js";
import { listIntervals, measureAppends, measureEventRate } from "./measurement.js";

function createWaitLabels(appends, eventRate) {
  const createLabel = (key, text) => createElement("b", { className: key, dataset: { key } }, text);
  const formatWait = (milliseconds) => formatNumber(milliseconds, milliseconds < 10 ? 1 : 0);
  if (!appends) return [createLabel("unknown", "unknown")];
  if (appends.p50 !== undefined) {
    return [createLabel("p50", `p50 ${formatWait(appends.p50)} `), createLabel("p99", `p99 ${formatWait(appends.p99)} `), createLabel("longest", `max ${formatWait(appends.longest)}`)];
  }
  if (appends.longest) return [createLabel("failed", `no answer for ${formatWait(appends.longest)}`)];
  if (appends.failureRate) return [createLabel("failed", "every append fails")];
  return [createLabel("idle", eventRate ? "no appends on the measured members" : "no appends")];
}

// TrafficPanels charts the rate of events, and what producers wait.
export class TrafficPanels {
  #rateChart = new Chart("rate-chart");
  #waitChart = new Chart("wait-chart");
  #previousSnapshot;
  #previousStalls;

  renderSnapshot(snapshot) {
    const intervals = listIntervals(this.#previousSnapshot, snapshot);
    const gatewayCount = snapshot.members.filter(({ role, state }) => role === "gateway" && (state === "alive" || state === "suspect")).length;
    const rate = measureEventRate(intervals);
    const appends = measureAppends(intervals, gatewayCount, this.#previousStalls);
    const failureRate = Math.ceil(appends?.failureRate) || undefined;
    if (rate !== undefined || failureRate) this.#rateChart.addSample(this.#previousSnapshot.time, snapshot.time, { failed: failureRate, committed: rate });
    if (appends) this.#waitChart.addSample(this.#previousSnapshot.time, snapshot.time, { longest: appends.longest, p99: appends.p99, p50: appends.p50 });
    this.#previousSnapshot = snapshot;
    this.#previousStalls = appends?.stalls;

    setText("rate", formatNumber(rate) || "unknown");
    setText("failure-rate", failureRate ? formatCount(failureRate, "failed attempt") : "");
    updateChildren(getElement("wait"), createWaitLabels(appends, rate));
    const sources = appends && `, on ${appends.sampledGatewayCount} of ${formatCount(gatewayCount, "gateway")} and ${formatCount(appends.voterCount, "voter")}`;
    setText("wait-source", `From an append's arrival to its receipt${sources ?? ""}.`);
  }

  // recordFailure keeps the next snapshot from being compared with one from before a failed refresh.
  recordFailure() {
    this.#previousSnapshot = undefined;
  }

  drawCharts() {
    this.#rateChart.drawSamples();
    this.#waitChart.drawSamples();
  }
}
