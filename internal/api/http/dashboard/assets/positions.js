import { createElement, createState } from "./dom.js";
import { compareNames, formatNumber } from "./format.js";
import { Table } from "./table.js";

// A voter's status has at most this many cursors.
const statusCursorLimit = 10_000;

function formatCatchUp({ catch_up: progress }) {
  return progress && `${formatNumber(progress.bytes_per_second / 1e6)} MB/s, ${formatNumber(progress.remaining_seconds)} s left`;
}

function createCatchUp(text, { catch_up: progress }) {
  return createElement("span", {}, createElement("progress", { max: Math.max(1, progress.target_end_offset), value: progress.end_offset }), text);
}

function describeCursorSource(voter, voters) {
  if (!voter) return voters.length ? "Unknown: every voter that answers is recovering." : "Unknown: no voter answers.";
  if (!voter.leader) return `This is ${voter.name}'s copy, which may be incomplete without a quorum.`;
  return voter.cursors?.length >= statusCursorLimit ? `These are the ${formatNumber(statusCursorLimit)} that were written last; \`quorlog cursors list\` shows all.` : "";
}

// PositionPanels shows how far replicas and cursors are behind the end of the log.
export class PositionPanels {
  #replicas = new Table("replicas", [
    { heading: "Replica", getText: (replica) => replica.name },
    { heading: "State", getText: (replica) => replica.state ?? "unreachable", createContent: createState },
    { heading: "Start offset", getText: (replica) => formatNumber(replica.start_offset) },
    { heading: "End offset", getText: (replica) => formatNumber(replica.end_offset) },
    { heading: "Lag, events", getText: (replica) => formatNumber(replica.lag) },
    { heading: "Catch-up", getText: formatCatchUp, createContent: createCatchUp },
  ]);
  #cursors = new Table("cursors", [
    { heading: "Cursor", getText: (cursor) => cursor.name },
    { heading: "Next offset", getText: (cursor) => formatNumber(cursor.next_offset) },
    { heading: "Lag, events", getText: (cursor) => (cursor.passed_by_trim ? "passed by a trim" : formatNumber(cursor.lag)) },
  ]);

  renderSnapshot({ members, replicas: askedReplicas, voters, leadership }) {
    // The page's member asks no dead follower for its status.
    const isOmitted = ({ name, role, state }) => role === "follower" && state === "dead" && !askedReplicas.some((reply) => reply.name === name);
    const replicas = [...askedReplicas, ...members.filter(isOmitted).map(({ name, role }) => ({ name, role }))];
    // A replica that answered later than the leader can have a higher end offset, but the leader does not lag.
    const leader = voters.find((status) => status.name === leadership?.leader);
    const endOffset = leader?.end_offset ?? Math.max(0, ...replicas.map((reply) => reply.status?.end_offset ?? 0));
    const getRank = (replica) => (replica.role === "voter" ? -2 : (replica.end_offset ?? -1));
    this.#replicas.setRows(
      replicas
        .map(({ name, role, status }) => ({ ...status, name, role, lag: status && Math.max(0, endOffset - status.end_offset) }))
        .sort((a, b) => getRank(a) - getRank(b) || compareNames(a, b)),
      replicas.length ? "" : "Unknown: no voter answers.",
    );
    const [voter] = voters
      .filter((status) => status.state !== "recovering")
      .sort((a, b) => (b.state === "leader") - (a.state === "leader") || b.end_offset - a.end_offset);
    this.#cursors.setRows((voter?.cursors ?? []).toSorted((a, b) => Boolean(b.passed_by_trim) - Boolean(a.passed_by_trim) || b.lag - a.lag || compareNames(a, b)), describeCursorSource(voter, voters));
  }
}
