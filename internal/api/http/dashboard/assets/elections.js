import { fetchDocument } from "./api.js";
import { formatNames, formatNumber, formatTime } from "./format.js";
import { Table } from "./table.js";

function describeOmissions({ elections, unreachable_voters: unreachableNames }) {
  if (unreachableNames.length) return `${elections.length ? "Incomplete" : "Unknown"}: no answer from ${formatNames(unreachableNames)}.`;
  // Every cluster has had an election, and voters keep their election logs only in memory.
  return elections.length ? "" : "Unknown: no voter that answers has seen an election since it started.";
}

export class ElectionPanel {
  #elections = [];
  #table = new Table("elections", [
    { heading: "Time (UTC)", getText: (election) => formatTime(election.time) },
    { heading: "Outcome", getText: (election) => election.outcome },
    { heading: "Term", getText: (election) => String(election.new_term ?? election.term) },
    { heading: "Leader", getText: (election) => election.winner ?? election.leader },
    { heading: "Commit gap", getText: (election) => election.commit_gap_ms && `${formatNumber(election.commit_gap_ms)} ms` },
    { heading: "Evidence", getText: (election) => election.explanation?.join("\n") },
  ]);

  async refreshRows() {
    try {
      const report = await fetchDocument("v1/elections");
      this.#elections = report.elections.toReversed();
      this.#table.setRows(this.#elections, describeOmissions(report));
    } catch (error) {
      this.#table.setRows(this.#elections, `${this.#elections.length ? "Out of date" : "Unknown"}: ${error.message}.`);
    }
  }
}
