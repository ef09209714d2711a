import { getElement, moveFocus, setMessage, setText } from "./dom.js";
import { createEvent } from "./event.js";
import { searchesByKind } from "./search.js";
import { lookupEventCount, lookupStepMilliseconds } from "./tuning.js";

// LookupPanel finds events. The page's query string holds the lookup, so that its link can be shared.
export class LookupPanel {
  // source is the latest status of the member that served the page.
  #source;
  #search;

  constructor() {
    getElement("lookup").addEventListener("submit", (event) => {
      event.preventDefault();
      this.#startSearch(getElement("lookup-kind").value, getElement("lookup-value").value, getElement("lookup-topic").value.trim());
    });
    getElement("lookup-continue").addEventListener("click", () => this.#continueSearch());
  }

  renderSnapshot({ source, leadership }) {
    const isFirst = !this.#source;
    // A member names its last leader for a while after that has resigned.
    this.#source = leadership ? source : { ...source, leader: null };
    const query = new URLSearchParams(location.search);
    const linked = isFirst && [...query].find(([kind, value]) => Object.hasOwn(searchesByKind, kind) && value);
    if (linked) this.#startSearch(...linked, query.get("topic") ?? "");
  }

  #startSearch(kind, value, topic) {
    getElement("lookup-kind").value = kind;
    getElement("lookup-value").value = value;
    getElement("lookup-topic").value = topic;
    history.replaceState(null, "", `?${new URLSearchParams({ [kind]: value, ...(topic && { topic }) })}`);
    getElement("lookup-events").replaceChildren();
    setText("lookup-status", "");
    setText("lookup-error", "");
    this.#search = searchesByKind[kind](value, { source: this.#source, topic });
    this.#continueSearch();
  }

  async #continueSearch() {
    const search = this.#search;
    const deadline = performance.now() + lookupStepMilliseconds;
    const [button, progress] = [getElement("lookup-continue"), getElement("lookup-progress")];
    progress.hidden = false;
    if (document.activeElement === button) moveFocus(progress);
    button.hidden = true;
    let isComplete = false;
    for (let eventCount = 0; !isComplete && eventCount < lookupEventCount && performance.now() < deadline; ) {
      const { value: result, error } = await search.next().catch((error) => ({ error }));
      if (search !== this.#search) return;
      if (error) {
        if (error.description) setText("lookup-status", error.description);
        setMessage("lookup-error", `The lookup is incomplete: ${error.message}.`);
        isComplete = true;
      } else {
        setText("lookup-status", result.description);
        getElement("lookup-events").append(...result.events.map(createEvent));
        eventCount += result.events.length;
        isComplete = result.isComplete;
      }
    }
    button.hidden = isComplete;
    if (document.activeElement === progress) {
      if (isComplete) moveFocus(getElement("lookup-events").lastElementChild ?? getElement("lookup-status"));
      else button.focus({ preventScroll: true });
    }
    progress.hidden = true;
  }
}
