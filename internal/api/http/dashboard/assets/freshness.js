import { createElement, getElement, setMessage, setText, updateChildren } from "./dom.js";
import { compareNames, formatAge } from "./format.js";
import { createMemberLink, roles } from "./members.js";
import { setSummary } from "./summary.js";
import { linkCountPerRole, staleMilliseconds } from "./tuning.js";

function renderOtherMembers({ members, source }) {
  const others = members.filter((member) => member.state === "alive" && member.name !== source.name).sort(compareNames);
  const links = roles.flatMap((role) => others.filter((member) => member.role === role).slice(0, linkCountPerRole)).map(createMemberLink);
  updateChildren(getElement("other-members"), links.length ? [createElement("span", {}, "Open another member:"), ...links] : []);
}

// renderFreshness shows the age of snapshot, which is undefined before the first answer. If that is too old, or if the
// last refresh failed with error, it replaces the summary, so that no claim about the cluster outlasts its evidence.
export function renderFreshness(snapshot, error) {
  const ageMilliseconds = Date.now() - (snapshot?.time ?? Date.now());
  const isStale = Boolean(error) || ageMilliseconds > staleMilliseconds;
  setText("age", snapshot ? `Data from ${formatAge(ageMilliseconds)} ago` : "");
  document.body.classList.toggle("stale", isStale);
  getElement("outage").hidden = !isStale;
  if (!isStale) return;
  setSummary("error", "The cluster's state is unknown");
  setMessage("error", `Cannot refresh from ${snapshot?.source.name ?? location.host}: ${error?.message ?? "no answer yet"}. The page keeps trying.`);
  if (snapshot) renderOtherMembers(snapshot);
}
