// All text enters the page as text nodes, so names and messages are never parsed as HTML.

export function getElement(id) {
  return document.getElementById(id);
}

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export function renderTable(id, headings, rows) {
  const createRow = (tag, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell ?? "")));
  getElement(id).replaceChildren(createRow("th", rows.length ? headings : ["None"]), ...rows.map((cells) => createRow("td", cells)));
}

export function formatNumber(value, maximumFractionDigits = 0) {
  return value?.toLocaleString("en-US", { maximumFractionDigits });
}
