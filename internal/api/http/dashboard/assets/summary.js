import { createElement, createMessageNodes, getElement, setText, updateChildren } from "./dom.js";
import { formatNames } from "./format.js";
import { maxWarningCount } from "./tuning.js";

const remediesByBlockerCause = {
  unreachable: "is unreachable. Start it, or repair the network.",
  catching_up: "is catching up. Wait; Replicas shows its progress.",
  disk_full: "has a full disk. Repair the archive if a warning names it, or else enlarge the disk. Never delete files in the data directory.",
  disk_stalled: "has a disk whose writes do not finish. Repair the disk.",
  path_blocked: "receives heartbeats but no batches. Check the firewalls and the MTU between it and the leader.",
};

// setSummary takes the severity "healthy", "warning" or "error".
export function setSummary(severity, text) {
  getElement("summary").className = severity;
  setText("summary", text);
}

// listMissingVoters omits a voter that another still waits for, but that answers and is not recovering.
function listMissingVoters({ statuses, replicas, voters }) {
  const silentNames = replicas.filter((reply) => reply.role === "voter" && !reply.status).map((reply) => reply.name);
  return [...new Set([...silentNames, ...statuses.flatMap((status) => status.waiting_for ?? [])])]
    .filter((name) => !voters.some((voter) => voter.name === name && voter.state !== "recovering"));
}

function describeLostQuorum(snapshot) {
  const missingNames = listMissingVoters(snapshot);
  const silentNames = missingNames.filter((name) => !snapshot.voters.some((voter) => voter.name === name));
  const firstSteps = silentNames.length || !snapshot.voters.length ? [
    `Start ${formatNames(silentNames) || "every voter"}, or repair the network. That is always safe.`,
    `If the voters run, ${snapshot.source.name} may be cut off from them. Open another member's dashboard to compare.`,
  ] : ["Every voter runs. Follow their warnings, or else check the network between them."];
  return {
    severity: "error",
    text: missingNames.length ? `No quorum: waiting for ${formatNames(missingNames)}` : "No quorum",
    steps: [
      ...firstSteps,
      "If voters still wait, `quorlog recover` shows why, and what you can attest.",
      "Never empty a voter's data directory while there is no quorum: it may hold the last copy of an event.",
    ],
  };
}

// describeLearner gives both remedies, because a replacement that waits and a voter that has been replaced are both learners.
function describeLearner({ name, address }, slots) {
  const owner = slots.find((slot) => slot.name === name);
  const remedy = owner
    ? `If it is to replace the voter at ${owner.address}, run \`quorlog voters assign ${name} --address ${address}\`. If it has been replaced, stop it.`
    : "To give it a slot, see `quorlog voters assign --help`. Otherwise stop it.";
  return `${name} at ${address} is a learner and does not vote. ${remedy}`;
}

// listUnservedRoles returns the roles other than the voters' that have members, of which none is alive.
function listUnservedRoles(members) {
  return ["follower", "gateway"].filter((role) => {
    const states = members.filter((member) => member.role === role).map((member) => member.state);
    return states.length && !states.includes("alive");
  });
}

// describeQuorum advises starting a silent voter only if no replacement waits for its slot.
function describeQuorum(leads, { voters, slots, learners, members }) {
  const silentNames = slots.map((slot) => slot.name).filter((name) => !voters.some((voter) => voter.name === name));
  const stoppedNames = silentNames.filter((name) => !learners.some((learner) => learner.name === name));
  const steps = learners.map((learner) => describeLearner(learner, slots));
  if (stoppedNames.length) steps.push(`Start or replace ${formatNames(stoppedNames)}, or repair the network.`);
  const absences = silentNames.length ? [`no answer from ${formatNames(silentNames)}`] : [];
  for (const role of listUnservedRoles(members)) {
    absences.push(`no ${role} is alive`);
    steps.push(`Start a ${role}, or repair the network.`);
  }
  // A leader notices the loss of its majority only after a timeout.
  const quorum = silentNames.length && 2 * silentNames.length >= slots.length ? ", but no majority answers" : " with a quorum";
  return { severity: steps.length ? "warning" : "healthy", text: [leads + quorum, ...absences].join("; "), steps };
}

function describeCluster(snapshot) {
  const { leadership, voters, slots } = snapshot;
  if (voters.length && voters.length >= slots.length && voters.every((voter) => voter.awaits_creation)) {
    return {
      severity: "error",
      text: "No quorum: the voters await the creation of a cluster",
      steps: ["Follow the voters' warnings. `quorlog cluster create` starts a cluster; if these voters had a log, restore it first."],
    };
  }
  if (!leadership) return describeLostQuorum(snapshot);
  const leads = `${leadership.leader} leads term ${leadership.term}`;
  if (leadership.commit_stalled) {
    const steps = leadership.commit_blockers?.map(({ name, cause }) => `${name} ${remediesByBlockerCause[cause] ?? cause}`);
    return { severity: "error", text: `Commits are stalled: ${leads}, but no majority stores its batches`, steps: steps ?? ["Run `quorlog status` for the cause."] };
  }
  if (!voters.some((voter) => voter.name === leadership.leader)) return { severity: "warning", text: `${leads}, but does not answer` };
  return describeQuorum(leads, snapshot);
}

// renderWarnings lists a warning once, with all members that report it.
function renderWarnings(statuses) {
  const reports = statuses.flatMap(({ name, warnings = [] }) => warnings.map((warning) => ({ name, warning })));
  const lines = [...Map.groupBy(reports, (report) => report.warning)]
    .map(([warning, group]) => `${formatNames(group.map((report) => report.name))}: ${warning}`);
  if (lines.length > maxWarningCount) {
    lines.splice(maxWarningCount, Infinity, `${lines.length - maxWarningCount} more warnings are in the members' \`/v1/status\`.`);
  }
  const items = lines.map((line) => createElement("li", {}, ...createMessageNodes(line)));
  updateChildren(getElement("warnings"), items);
}

export function renderSummary(snapshot) {
  const { severity, text, steps = [] } = describeCluster(snapshot);
  setSummary(severity, text);
  setText("source", [`As ${snapshot.source.name} sees it`, snapshot.source.version].filter(Boolean).join(" · "));
  getElement("remedy").hidden = steps.length === 0;
  updateChildren(getElement("remedy-steps"), steps.map((step) => createElement("li", {}, ...createMessageNodes(step))));
  renderWarnings(snapshot.statuses);
}
