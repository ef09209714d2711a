// Each search is an asynchronous generator of results. A result has events, a description of all results so far, and isComplete.

import { fetchDocument } from "./api.js";
import { formatCount, formatNumber } from "./format.js";
import { lookupEventCount } from "./tuning.js";

// fetchPage names the cluster, because a restored cluster refuses an offset without that.
function fetchPage({ source: { cluster_id: clusterID }, topic }, parameters) {
  return fetchDocument(`v1/events?${new URLSearchParams({ ...parameters, ...(topic && { topic }), ...(clusterID && { cluster_id: clusterID }) })}`);
}

async function* searchOffset(value, scope) {
  // The page itself prints offsets with commas.
  if (!/^(\d+|\d{1,3}(,\d{3})+)$/.test(value.trim())) throw new Error("an offset is an integer from 0, such as 41999");
  const offset = value.trim().replaceAll(",", "");
  // A committed event never changes, so any copy serves. The member confirms an empty page with the leader.
  const page = await fetchPage(scope, { from: offset, limit: 1, consistency: "follower", min_end_offset: 0 });
  // With a topic, the page skips to the next event of that topic.
  const events = page.events.filter((event) => event.offset === Number(offset));
  const absence = page.next_offset > Number(offset) ? `The event at offset ${offset} is not in the topic ${scope.topic}.` : `No event has committed at offset ${offset}.`;
  yield { events, description: events.length ? `The event at offset ${offset}.` : absence, isComplete: true };
}

// A proxy that normalizes paths changes the request IDs that match this.
const normalizablePattern = /^\/|\/\/|(^|\/)\.\.?(\/|$)/;
const proxyRemedy = "open a member's dashboard directly";

async function* searchRequestID(requestID, scope) {
  if (requestID === "." || requestID === "..") throw new Error(`a browser cannot send the request ID "${requestID}" in a path; use curl --path-as-is`);
  const receipt = await fetchDocument(`v1/requests/${encodeURIComponent(requestID)}`).catch((error) => {
    if (error.code !== "not_found") throw error;
    return error;
  });
  if (receipt instanceof Error) {
    // Only the leader's detail says whether a trim may have removed the append.
    const caveat = normalizablePattern.test(requestID) ? ` A proxy may change this ID's slashes and dots; if you use one, ${proxyRemedy}.` : "";
    yield { events: [], description: `No append with the request ID "${requestID}" is in the log: ${receipt.message}. One whose outcome is unknown may still commit.${caveat}`, isComplete: true };
    return;
  }
  const description = `The request ID "${requestID}" has ${formatCount(receipt.count, "event")}, from offset ${receipt.offset}.`;
  const endOffset = receipt.offset + receipt.count;
  for (let from = receipt.offset, eventCount = 0; from < endOffset; ) {
    const page = await fetchPage(scope, { from, limit: Math.min(lookupEventCount, endOffset - from), consistency: "leader" }).catch((error) => {
      // A token without the read scope still learns the offset.
      throw Object.assign(error, { description });
    });
    const events = page.events.filter((event) => event.offset < endOffset);
    if (events.some((event) => event.request_id !== requestID)) throw new Error(`a proxy has changed the request ID; ${proxyRemedy}`);
    from = page.next_offset;
    eventCount += events.length;
    const isComplete = from >= endOffset;
    yield { events, description: isComplete && eventCount < receipt.count ? `${description} The topic ${scope.topic} has ${eventCount} of them.` : description, isComplete };
  }
}

// describeWholeRange fetches a status after the search, because scope.source may precede a trim.
async function describeWholeRange(scope) {
  const startOffset = Math.max((await fetchDocument("v1/status")).start_offset ?? 0, scope.source.start_offset ?? 0);
  const subject = scope.topic ? "topic" : "log";
  return startOffset ? `in the ${subject} from offset ${formatNumber(startOffset)}; a trim has removed all earlier events` : `in the whole ${subject}`;
}

async function* searchKey(key, scope) {
  // Without a leader, a member still serves the events that it has, and then fails to confirm the end of the log.
  const consistency = scope.source.leader ? "leader" : "follower";
  let lagBound = scope.source.leader ? {} : { min_end_offset: 0 };
  // Without from, the first page begins at the start of the log, which a trim may have moved.
  for (let from = 0, eventCount = 0, isComplete = false; !isComplete; ) {
    const page = await fetchPage(scope, { key, ...(from && { from }), limit: lookupEventCount, consistency, ...lagBound });
    if (page.end_unconfirmed) lagBound = {};
    isComplete = !page.end_unconfirmed && (page.next_offset === from || page.next_offset >= page.end_offset);
    from = page.next_offset;
    eventCount += page.events.length;
    const range = isComplete ? await describeWholeRange(scope) : `before offset ${formatNumber(from)}; the rest of the log is not searched yet`;
    yield { events: page.events, description: `${formatCount(eventCount, "event")} with the key "${key}" ${range}.`, isComplete };
  }
}

// searchesByKind maps a query parameter of the page to a search, which takes that parameter's value and a scope.
// scope.source is the status of the member that served the page, and scope.topic may be empty.
export const searchesByKind = { request_id: searchRequestID, offset: searchOffset, key: searchKey };
