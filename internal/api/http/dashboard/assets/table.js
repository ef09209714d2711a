import { createElement, getElement, setMessage, updateChildren } from "./dom.js";
import { formatNumber } from "./format.js";
import { maxTableRowCount } from "./tuning.js";

// normalizeText removes the separators of thousands, so that 40129 and 40,129 match each other.
function normalizeText(text) {
  return text.toLowerCase().replace(/(?<=\d),(?=\d|$)/g, "");
}

// Table shows the rows that contain every word of a filter. It uses the elements ID, ID-filter and ID-note.
// A column has a heading, getText(row), and optionally createContent(text, row). The first column identifies a row.
export class Table {
  #id;
  #columns;
  #rows = [];
  #note = "Loading…";

  constructor(id, columns) {
    this.#id = id;
    this.#columns = columns;
    const headings = createElement("tr", {}, ...columns.map((column) => createElement("th", {}, column.heading)));
    getElement(id).append(createElement("thead", {}, headings), createElement("tbody", {}));
    getElement(`${id}-filter`).addEventListener("input", () => this.#renderRows());
    this.#renderRows();
  }

  // setRows takes a note that says what is missing from rows. Without one, no rows mean that none exist.
  setRows(rows, note = "") {
    this.#rows = rows;
    this.#note = note || (rows.length ? "" : "None");
    this.#renderRows();
  }

  #selectRows() {
    const words = normalizeText(getElement(`${this.#id}-filter`).value).match(/\S+/g);
    if (!words) return this.#rows;
    return this.#rows.filter((row) => {
      const text = normalizeText(this.#columns.map((column) => column.getText(row)).join(" "));
      return words.every((word) => text.includes(word));
    });
  }

  #createRow(row) {
    const cells = this.#columns.map(({ heading, getText, createContent }) => {
      const text = getText(row) ?? "";
      return createElement("td", { dataset: { heading } }, text && createContent ? createContent(text, row) : text);
    });
    return createElement("tr", { dataset: { key: cells[0].textContent } }, ...cells);
  }

  #renderRows() {
    const table = getElement(this.#id);
    const matches = this.#selectRows();
    table.hidden = matches.length === 0;
    updateChildren(table.tBodies[0], matches.slice(0, maxTableRowCount).map((row) => this.#createRow(row)));
    setMessage(`${this.#id}-note`, [
      matches.length < this.#rows.length && `The filter matches ${formatNumber(matches.length)} of ${formatNumber(this.#rows.length)}.`,
      matches.length > maxTableRowCount && `The first ${maxTableRowCount} of ${formatNumber(matches.length)} are shown; the filter finds the others.`,
      this.#note,
    ].filter(Boolean).join(" "));
  }
}
