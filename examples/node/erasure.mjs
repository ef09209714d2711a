// Stores addresses encrypted with one encryption key for each customer, and erases them by destroying that key.
// docs/erasure.md explains the method.

import { createCipheriv, createDecipheriv, createHmac, randomBytes } from "node:crypto";
import { open, readFile } from "node:fs/promises";
import { dirname, join } from "node:path";
import { Cluster } from "./quorlog-http.mjs";

const USAGE = "usage: node examples/node/erasure.mjs KEY_DIRECTORY CUSTOMER_ID create | append REQUEST_ID ADDRESS | read | erase";
// A key file has a key for AES and then one for HMAC.
const KEY_BYTES = 32;
const NONCE_BYTES = 12;
const TAG_BYTES = 16;
// This replaces the keys, so that a lost file is an error and does not look like an erasure.
const ERASED_MARKER = Buffer.from("erased");

async function writeKeyFile(keyPath, content, flags) {
  const file = await open(keyPath, flags, 0o600);
  // The padding overwrites all of the previous keys, even if the process is killed before the truncation.
  await file.writeFile(Buffer.concat([content], 2 * KEY_BYTES));
  await file.truncate(content.length);
  for (const handle of [file, await open(dirname(keyPath))]) {
    await handle.sync();
    await handle.close();
  }
}

// Returns null if the customer is erased.
async function readKeys(keyPath) {
  const content = await readFile(keyPath);
  if (content.subarray(0, ERASED_MARKER.length).equals(ERASED_MARKER)) return null;
  if (content.length !== 2 * KEY_BYTES) throw new Error(`${keyPath} has ${content.length} bytes, expected ${2 * KEY_BYTES}`);
  return { cipherKey: content.subarray(0, KEY_BYTES), nonceKey: content.subarray(KEY_BYTES) };
}

function encryptText(keys, requestId, text) {
  // A retry must repeat the same bytes, so the nonce is derived from the input and is not random.
  const nonce = createHmac("sha256", keys.nonceKey).update(JSON.stringify([requestId, text])).digest().subarray(0, NONCE_BYTES);
  const cipher = createCipheriv("aes-256-gcm", keys.cipherKey, nonce).setAAD(Buffer.from(requestId));
  return Buffer.concat([nonce, cipher.update(text, "utf8"), cipher.final(), cipher.getAuthTag()]).toString("base64");
}

function decryptText(keys, requestId, encrypted) {
  const bytes = Buffer.from(encrypted, "base64");
  const decipher = createDecipheriv("aes-256-gcm", keys.cipherKey, bytes.subarray(0, NONCE_BYTES), { authTagLength: TAG_BYTES });
  decipher.setAAD(Buffer.from(requestId)).setAuthTag(bytes.subarray(-TAG_BYTES));
  return Buffer.concat([decipher.update(bytes.subarray(NONCE_BYTES, -TAG_BYTES)), decipher.final()]).toString();
}

async function appendAddress(cluster, eventsPath, keys, requestId, address) {
  if (!keys) throw new Error("the customer is erased; create a new CUSTOMER_ID");
  // Decryption needs this exact text, and the event's own request ID can differ: HTTP trims it, and a copy may replace it.
  const data = JSON.stringify({ type: "address_changed", request_id: requestId, encrypted_address: encryptText(keys, requestId, address) });
  const { json: receipt } = await cluster.fetchJson(eventsPath, data, { "Idempotency-Key": requestId });
  console.log(`stored at offset ${receipt.offset}`);
}

async function printAddresses(cluster, eventsPath, keys) {
  for (let nextOffset = 0, endOffset = Infinity, clusterQuery = ""; nextOffset < endOffset; ) {
    const { headers, json: page } = await cluster.fetchJson(`${eventsPath}&from=${nextOffset}&encoding=json&consistency=leader${clusterQuery}`);
    // A restored cluster refuses a later offset without its ID.
    clusterQuery = `&cluster_id=${headers.get("Quorlog-Cluster-Id")}`;
    for (const event of page.events) {
      const address = keys ? decryptText(keys, event.data_json.request_id ?? event.request_id, event.data_json.encrypted_address) : "(erased)";
      console.log(`${event.offset} ${event.data_json.type} ${address}`);
    }
    [nextOffset, endOffset] = [page.next_offset, Math.min(endOffset, page.end_offset)];
  }
}

async function runCommand(keyDirectory, customerId, command, ...operands) {
  if (!command || operands.length !== (command === "append" ? 2 : 0)) throw new Error(USAGE);
  const cluster = new Cluster("http://127.0.0.1:7415,http://127.0.0.1:7417");
  const keyPath = join(keyDirectory, `${encodeURIComponent(customerId)}.key`);
  const eventsPath = `/v1/events?${new URLSearchParams({ topic: "customers", key: customerId })}`;
  switch (command) {
    case "create":
      return writeKeyFile(keyPath, randomBytes(2 * KEY_BYTES), "wx");
    case "append":
      return appendAddress(cluster, eventsPath, await readKeys(keyPath), ...operands);
    case "read":
      return printAddresses(cluster, eventsPath, await readKeys(keyPath));
    case "erase":
      return writeKeyFile(keyPath, ERASED_MARKER, "r+");
    default:
      throw new Error(USAGE);
  }
}

await runCommand(...process.argv.slice(2));
