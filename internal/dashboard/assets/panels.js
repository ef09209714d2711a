import { createElement, formatNumber, getElement, renderTable } from "./dom.js";

const roles = ["voter", "follower", "gateway"];
const statesByUrgency = ["suspect", "dead", "alive", "left"];
const nameCollator = new Intl.Collator("en", { numeric: true });

function compareNames(a, b) {
  return nameCollator.compare(a.name, b.name);
}

function createState(state) {
  return createElement("span", { className: state }, state);
}

export function renderSummary(status, leader, replicas) {
  const statuses = [status, ...replicas.flatMap((replica) => (replica.name !== status.name && replica.status) || [])];
  const waitingFor = [...new Set(statuses.flatMap((reported) => reported.waiting_for))].sort();
  Object.assign(getElement("summary"), {
    className: leader?.has_quorum ? "alive" : "dead",
    textContent: leader?.has_quorum
      ? `${leader.name} leads term ${leader.term} with a quorum`
      : `No quorum${waitingFor.length ? `: waiting for ${waitingFor.join(", ")}` : ""}`,
  });
  getElement("source").textContent = `As ${status.name} sees it · ${status.version}`;
  const warnings = statuses.flatMap((reported) => (reported.warnings ?? []).map((warning) => `${reported.name}: ${warning}`));
  getElement("warnings").replaceChildren(...warnings.map((warning) => createElement("li", {}, warning)));
}

export function renderMembers(members, leader) {
  const createTile = (member) => {
    const phi = member.phi === null ? "" : `, phi ${formatNumber(member.phi, 2)}`;
    const title = `${member.name}: ${member.state}${phi}, ${member.address}`;
    return createElement("i", { className: member.name === leader?.name ? "leader" : member.state, title });
  };
  getElement("members").replaceChildren(...roles.flatMap((role) => {
    const selected = members.filter((member) => member.role === role).sort(compareNames);
    const aliveCount = selected.filter((member) => member.state === "alive").length;
    return [
      createElement("p", {}, `${aliveCount} of ${selected.length} ${role}s alive`),
      createElement("div", { className: "tiles" }, ...selected.map(createTile)),
    ];
  }));
}

export function renderDetection(members) {
  const rows = members
    .filter((member) => member.phi !== null || member.impairments || member.state === "suspect" || member.state === "dead")
    .sort((a, b) => statesByUrgency.indexOf(a.state) - statesByUrgency.indexOf(b.state) || !a.impairments - !b.impairments || compareNames(a, b))
    .map((member) => [
      member.name,
      createState(member.state),
      formatNumber(member.phi, 2),
      member.accusations?.map(({ accuser, reason }) => `${accuser} (${reason})`).join(", "),
      member.impairments?.map(({ cause, evidence, reporter }) => `${cause}: ${evidence} (${reporter})`).join("; "),
    ]);
  renderTable("detection", ["Member", "State", "Phi", "Accused by", "Impairments"], rows);
}

function createCatchUp(progress) {
  return createElement(
    "span",
    {},
    createElement("progress", { max: Math.max(1, progress.target_end_offset), value: progress.end_offset }),
    `${formatNumber(progress.bytes_per_second / 1e6)} MB/s, ${formatNumber(progress.remaining_seconds)} s left`,
  );
}

export function renderReplicas(replicas, endOffset) {
  const getPosition = ({ role, status }) => (role === "voter" ? -2 : (status?.end_offset ?? -1));
  const rows = replicas
    .toSorted((a, b) => getPosition(a) - getPosition(b) || compareNames(a, b))
    .map(({ name, status }) => [
      name,
      createState(status?.state ?? "unreachable"),
      formatNumber(status?.end_offset),
      status && formatNumber(endOffset - status.end_offset),
      status?.catch_up && createCatchUp(status.catch_up),
    ]);
  renderTable("replicas", ["Replica", "State", "End offset", "Lag, events", "Catch-up"], rows);
}

export function renderCursors(cursors, endOffset) {
  const rows = cursors.map((cursor) => [cursor.name, formatNumber(cursor.next_offset), formatNumber(Math.max(0, endOffset - cursor.next_offset))]);
  renderTable("cursors", ["Cursor", "Next offset", "Lag, events"], rows);
}

export function renderElections({ elections, unreachable_voters: unreachableVoters }) {
  getElement("election-note").textContent = unreachableVoters.length ? `without the events of ${unreachableVoters.join(", ")}` : "";
  const rows = elections.toReversed().map((election) => [
    new Date(election.time).toISOString().replace("T", " ").replace("Z", ""),
    election.outcome,
    election.new_term ?? election.term,
    election.winner ?? election.leader,
    election.commit_gap_ms && `${formatNumber(election.commit_gap_ms)} ms`,
    election.explanation?.join("\n"),
  ]);
  renderTable("elections", ["Time (UTC)", "Outcome", "Term", "Leader", "Commit gap", "Evidence"], rows);
}
