import { Chart } from "./chart.js";
import { formatNumber, getElement } from "./dom.js";
import * as panels from "./panels.js";

const refreshMilliseconds = 1000;
const timeoutMilliseconds = 4000;
const tokenKey = "quorlog-token";

const content = document.querySelector("main");
const rateChart = new Chart("rate-chart");
const latencyChart = new Chart("latency-chart");
// previousEnd is the log's end at the last refresh, or undefined if no voter answered.
let previousEnd;

async function fetchDocument(path) {
  const token = sessionStorage.getItem(tokenKey);
  const response = await fetch(path, {
    headers: token ? { Authorization: `Bearer ${encodeURI(token)}` } : {},
    signal: AbortSignal.timeout(timeoutMilliseconds),
  });
  const body = await response.json();
  getElement("sign-in").hidden = response.status !== 401 && response.status !== 403;
  if (!response.ok) throw new Error(body.detail);
  return body;
}

function updateCharts(newestVoter, latency) {
  const time = performance.now();
  const end = newestVoter && { time, offset: newestVoter.end_offset };
  const rate = end && previousEnd && (Math.max(0, end.offset - previousEnd.offset) * 1000) / (time - previousEnd.time);
  previousEnd = end;
  rateChart.addSample(time, [rate]);
  latencyChart.addSample(time, [latency?.p99_ms, latency?.p50_ms]);
  getElement("rate").textContent = formatNumber(rate) ?? "";
  getElement("latency").textContent = latency ? `p50 ${formatNumber(latency.p50_ms, 1)} · p99 ${formatNumber(latency.p99_ms, 1)}` : "no commits";
}

async function refreshCluster() {
  const [status, { members }, { replicas }] = await Promise.all(["v1/status", "v1/members", "v1/replicas"].map(fetchDocument));
  const statuses = replicas.flatMap((replica) => replica.status ?? []).sort((a, b) => b.end_offset - a.end_offset);
  const newestVoter = statuses.find((reported) => reported.role === "voter");
  // A deposed leader reports that it leads until it learns of the next term.
  const leader = statuses.filter((reported) => reported.state === "leader").sort((a, b) => b.term - a.term)[0];
  const endOffset = statuses[0]?.end_offset ?? status.end_offset;
  content.hidden = false;
  panels.renderSummary(status, leader, replicas);
  panels.renderMembers(members, leader);
  panels.renderDetection(members);
  panels.renderReplicas(replicas, endOffset);
  panels.renderCursors(newestVoter?.cursors ?? [], endOffset);
  updateCharts(newestVoter, leader?.commit_latency);
}

async function refreshElections() {
  panels.renderElections(await fetchDocument("v1/elections"));
}

// errors holds the latest failure of each refresh function that is failing.
const errors = new Map();

async function repeatRefresh(refresh) {
  const startTime = performance.now();
  if (!document.hidden) {
    await refresh().then(() => errors.delete(refresh), (error) => errors.set(refresh, error));
    const [error] = errors.values();
    Object.assign(getElement("error"), { hidden: !error, textContent: error ? `Cannot refresh from ${location.host}: ${error.message}` : "" });
    content.classList.toggle("stale", Boolean(error));
  }
  setTimeout(repeatRefresh, startTime + refreshMilliseconds - performance.now(), refresh);
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem(tokenKey, getElement("token").value.trim());
  event.target.reset();
});
repeatRefresh(refreshCluster);
repeatRefresh(refreshElections);
