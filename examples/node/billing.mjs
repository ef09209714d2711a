// Charges for each delivered parcel exactly once, even if this program is killed at any moment.
//
// One line of the ledger holds a page's charges and the offset of the next page. A line counts only if it ends
// with a newline, so both are stored or neither is. Run one instance for each ledger.

import { open } from "node:fs/promises";
import { Cluster } from "./quorlog-http.mjs";

// Removes an incomplete last line, and returns the last entry.
async function recoverLedger(ledger) {
  const content = await ledger.readFile();
  const endIndex = content.lastIndexOf("\n") + 1;
  await ledger.truncate(endIndex);
  if (endIndex === 0) return { next_offset: 0 };
  return JSON.parse(content.subarray(content.lastIndexOf("\n", endIndex - 2) + 1, endIndex));
}

async function fetchNextEntry(cluster, lastEntry) {
  const query = new URLSearchParams({ topic: "parcel-scans", header: "status=delivered", wait: "10s", encoding: "json" });
  // The first read begins at the start of the log, which is 0 only until a trim.
  if (lastEntry.next_offset > 0) query.set("from", lastEntry.next_offset);
  // Another cluster, such as a restored one, then refuses the offset.
  if (lastEntry.cluster_id) query.set("cluster_id", lastEntry.cluster_id);
  const { headers, json: page } = await cluster.fetchJson(`/v1/events?${query}`);
  const charges = page.events.map((event) => ({ offset: event.offset, parcel: event.key_text }));
  return { next_offset: page.next_offset, cluster_id: headers.get("Quorlog-Cluster-Id"), charges };
}

async function chargeDeliveries(ledgerPath) {
  const cluster = new Cluster("http://127.0.0.1:7411,http://127.0.0.1:7413");
  const ledger = await open(ledgerPath, "a+");
  for (let lastEntry = await recoverLedger(ledger); ; ) {
    const entry = await fetchNextEntry(cluster, lastEntry);
    if (entry.next_offset === lastEntry.next_offset) continue;
    await ledger.appendFile(JSON.stringify(entry) + "\n");
    await ledger.datasync();
    lastEntry = entry;
    for (const charge of entry.charges) console.log(`charge ${charge.parcel} (offset ${charge.offset})`);
  }
}

if (process.argv.length !== 3) throw new Error("usage: node examples/node/billing.mjs ledger.jsonl");
await chargeDeliveries(process.argv[2]);
