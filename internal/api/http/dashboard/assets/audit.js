import { fetchDocument } from "./api.js";
import { formatTime } from "./format.js";
import { Table } from "./table.js";
import { maxTableRowCount } from "./tuning.js";

// AuditPanel shows the newest entries of the audit trail.
export class AuditPanel {
  #entries = [];
  #hasOlderEntries = false;
  // #isForbidden ends the requests, because another token needs a new sign-in, which loads the page again.
  #isForbidden = false;
  #table = new Table("audit", [
    { heading: "Sequence", getText: (entry) => String(entry.sequence) },
    { heading: "Time (UTC)", getText: (entry) => formatTime(entry.time) },
    { heading: "Token", getText: (entry) => entry.token_name },
    { heading: "Action", getText: (entry) => entry.action },
    { heading: "Target", getText: (entry) => entry.target },
    { heading: "Detail", getText: (entry) => entry.detail },
  ]);

  async refreshRows() {
    if (this.#isForbidden) return;
    try {
      const page = await fetchDocument(`v1/audit?order=newest&limit=${maxTableRowCount}&after=${this.#entries[0]?.sequence ?? 0}`);
      const entries = page.has_more ? page.entries : [...page.entries, ...this.#entries];
      this.#hasOlderEntries ||= page.has_more || entries.length > maxTableRowCount;
      this.#entries = entries.slice(0, maxTableRowCount);
      this.#table.setRows(this.#entries, this.#hasOlderEntries ? "The command quorlog audit lists the older entries." : "");
    } catch (error) {
      this.#isForbidden = error.code === "forbidden";
      const note = `${this.#entries.length ? "Out of date" : "Unknown"}: ${error.message}.`;
      this.#table.setRows(this.#entries, this.#isForbidden ? "The audit trail needs a token with the audit scope." : note);
    }
  }
}
