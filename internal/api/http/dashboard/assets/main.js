import { ElectionPanel } from "./elections.js";
import { renderFreshness } from "./freshness.js";
import { LookupPanel } from "./lookup.js";
import { MemberPanels } from "./members.js";
import { PositionPanels } from "./positions.js";
import { initializeSession, isSignedOut } from "./session.js";
import { SettingPanel } from "./settings.js";
import { fetchSnapshot } from "./snapshot.js";
import { renderSummary } from "./summary.js";
import { TrafficPanels } from "./traffic.js";
import { refreshMilliseconds } from "./tuning.js";
import { UsagePanels } from "./usage.js";

const traffic = new TrafficPanels();
const elections = new ElectionPanel();
const usage = new UsagePanels();
const panels = [traffic, new MemberPanels(), new PositionPanels(), new SettingPanel(), new LookupPanel()];
let snapshot;
// refreshError is set while the last refresh has failed.
let refreshError;

// renderClock updates what changes with time alone. It also runs while a request hangs.
function renderClock() {
  if (isSignedOut()) return;
  renderFreshness(snapshot, refreshError);
  traffic.drawCharts();
}

async function refreshCluster() {
  try {
    snapshot = await fetchSnapshot();
    refreshError = undefined;
  } catch (error) {
    refreshError = error;
    traffic.recordFailure();
  }
  if (!refreshError) {
    document.querySelector("main").hidden = false;
    renderSummary(snapshot);
    for (const panel of panels) panel.renderSnapshot(snapshot);
  }
  renderClock();
}

// repeatTask skips task while the tab is in the background, where it would load the cluster for nobody.
async function repeatTask(task) {
  const startTime = performance.now();
  try {
    if (!document.hidden && !isSignedOut()) await task();
  } finally {
    setTimeout(repeatTask, startTime + refreshMilliseconds - performance.now(), task);
  }
}

initializeSession();
document.addEventListener("visibilitychange", renderClock);
window.addEventListener("resize", renderClock);
repeatTask(refreshCluster);
repeatTask(() => elections.refreshRows());
repeatTask(() => usage.refreshRows());
repeatTask(renderClock);
