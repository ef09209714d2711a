import { fetchDocument } from "./api.js";
import { formatNumber } from "./format.js";
import { Table } from "./table.js";

function createTable(id, heading) {
  return new Table(id, [
    { heading, getText: (rate) => rate.name || "(no topic)" },
    { heading: "Events/s", getText: (rate) => formatNumber(rate.events_per_second) },
    { heading: "kB/s", getText: (rate) => formatNumber(rate.bytes_per_second / 1e3) },
  ]);
}

// UsagePanels shows the tokens and topics that send the leader the most.
export class UsagePanels {
  #tokens = createTable("busiest-tokens", "Token");
  #topics = createTable("busiest-topics", "Topic");

  async refreshRows() {
    try {
      const { tokens, topics } = await fetchDocument("v1/usage");
      this.#tokens.setRows(tokens);
      this.#topics.setRows(topics);
    } catch (error) {
      const note = error.code === "forbidden" ? "These names need a token with the monitor scope." : `Unknown: ${error.message}`;
      for (const table of [this.#tokens, this.#topics]) table.setRows([], note);
    }
  }
}
