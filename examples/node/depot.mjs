// Uploads a depot's scans in order. Each scan has its own request ID, so a second run stores nothing twice.

import { open } from "node:fs/promises";
import { Cluster, createError, parseJson } from "./quorlog-http.mjs";

// A request of this size takes less than the timeout on a link of 100 kbit/s.
const BYTES_PER_REQUEST = 256 * 1024;

function parseScan(line, lineNumber) {
  try {
    const scan = JSON.parse(line);
    if (!scan.id || !scan.parcel || !scan.status) throw new Error("a field is missing");
    return scan;
  } catch (cause) {
    throw new Error(`line ${lineNumber} is not a JSON object with id, parcel and status`, { cause });
  }
}

// Yields arrays with an append for each line of the file.
async function* convertScans(backlogPath) {
  // readLines would replace invalid UTF-8 silently.
  const decoder = new TextDecoder("utf-8", { fatal: true });
  let appends = [], byteCount = 0, lineNumber = 0, previousId, requestId;
  for await (const bytes of (await open(backlogPath)).readLines({ encoding: "latin1" })) {
    const line = decoder.decode(Buffer.from(bytes, "latin1")).trim();
    lineNumber++;
    if (line === "") continue;
    const scan = parseScan(line, lineNumber);
    if (scan.id !== requestId) [previousId, requestId] = [requestId, scan.id];
    // A retry must repeat the same bytes, so the data is the line itself.
    const event = { topic: "parcel-scans", key_text: scan.parcel, headers: [{ name: "status", value_text: scan.status }], data_text: line };
    // `after` names only lines of the same request. The previous request has its receipts before this one is sent.
    const after = appends.findLast((earlier) => earlier.request_id === previousId)?.request_id;
    appends.push({ request_id: requestId, after, events: [event] });
    byteCount += Buffer.byteLength(JSON.stringify(appends.at(-1)));
    if (byteCount >= BYTES_PER_REQUEST) {
      yield appends;
      [appends, byteCount] = [[], 0];
    }
  }
  if (appends.length > 0) yield appends;
}

// Returns a receipt for each append.
async function sendAppends(cluster, appends) {
  const { text } = await cluster.sendRequest("/v1/appends", appends.map((append) => JSON.stringify(append) + "\n").join(""));
  const results = text.trim().split("\n").map(parseJson);
  // The response has status 200 even if some lines failed.
  for (const [index, result] of results.entries()) {
    if (result.code) throw createError(result.status, `scan ${appends[index]?.request_id}: ${result.detail}`);
  }
  if (results.length !== appends.length) throw createError(503, `${results.length} results for ${appends.length} scans`);
  return results;
}

async function uploadBacklog(backlogPath) {
  const cluster = new Cluster("http://127.0.0.1:7415,http://127.0.0.1:7417");
  let storedCount = 0, duplicateCount = 0;
  for await (const appends of convertScans(backlogPath)) {
    const receipts = await cluster.callWithRetries(() => sendAppends(cluster, appends));
    storedCount += receipts.length;
    duplicateCount += receipts.filter((receipt) => receipt.duplicate).length;
  }
  console.log(`${storedCount - duplicateCount} new, ${duplicateCount} already stored`);
}

if (process.argv.length !== 3) throw new Error("usage: node examples/node/depot.mjs examples/depot/backlog.jsonl");
await uploadBacklog(process.argv[2]);
