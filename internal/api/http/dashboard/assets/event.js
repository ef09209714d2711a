import { createElement, moveFocus } from "./dom.js";
import { formatCount, formatTime } from "./format.js";
import { maxTableRowCount, previewCharacterCount } from "./tuning.js";

// This matches the decoder's replacement for invalid UTF-8, and the control characters other than white space.
const unprintablePattern = /\uFFFD|[^\P{Cc}\t\n\r]/u;
const decoder = new TextDecoder("utf-8", { ignoreBOM: true });

// createRemark has its own style, so that it cannot be mistaken for an event's content.
function createRemark(text) {
  return createElement("small", {}, text);
}

// createText isolates the direction of text from its neighbours, and shortens long text until the user asks for all of it.
function createText(text) {
  const element = createElement("bdi", { dir: "ltr" }, text.slice(0, previewCharacterCount));
  if (text.length > previewCharacterCount) {
    const showAll = () => {
      element.replaceChildren(text);
      moveFocus(element);
    };
    element.append(createElement("button", { onclick: showAll }, `Show all ${formatCount(text.length, "character")}`));
  }
  return element;
}

// createBytes shows base64 as text if it is printable UTF-8. JSON is not reformatted, because parsing would round its large numbers.
function createBytes(base64) {
  if (base64 === null) return createRemark("null");
  if (base64 === "") return createRemark("empty");
  const binary = atob(base64);
  const text = decoder.decode(new Uint8Array(binary.length).map((_, index) => binary.charCodeAt(index)));
  if (!unprintablePattern.test(text)) return createText(text);
  return createElement("span", {}, createRemark(`${formatCount(binary.length, "byte")} in base64: `), createText(base64));
}

// createEvent takes an element of GET /v1/events.
export function createEvent(event) {
  const fields = [
    ["Offset", String(event.offset)],
    ["Time", `${formatTime(event.timestamp)} UTC`],
    "producer_time_ms" in event && ["Producer time", `${formatTime(event.producer_time_ms)} UTC`],
    ["Request ID", createText(event.request_id)],
    ["Topic", event.topic ? createText(event.topic) : createRemark("none")],
    ["Writer", event.writer ? createText(event.writer) : createRemark("not recorded")],
    ["Key", "key" in event ? createBytes(event.key) : createRemark("none")],
    "version" in event && ["Version", String(event.version)],
    ...(event.headers ?? []).slice(0, maxTableRowCount).map(({ name, value }) => ["Header", createText(name), ": ", createBytes(value)]),
    event.headers?.length > maxTableRowCount && ["Header", createRemark(`${event.headers.length - maxTableRowCount} more are not shown`)],
    ["Data", createBytes(event.data)],
  ];
  return createElement("dl", {}, ...fields.filter(Boolean).flatMap(([label, ...content]) => [createElement("dt", {}, label), createElement("dd", {}, ...content)]));
}
