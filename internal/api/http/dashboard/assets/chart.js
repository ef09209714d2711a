import { getElement } from "./dom.js";
import { formatNumber } from "./format.js";
import { chartWindowMilliseconds, staleMilliseconds } from "./tuning.js";

const margin = { left: 62, top: 8, bottom: 18 };

function createShape(tag, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.textContent = text;
  return shape;
}

// getAxisLimit returns a round number that is at least value, and whose half is round too.
function getAxisLimit(value) {
  const unit = 10 ** Math.floor(Math.log10(value));
  return unit * [1, 2, 4, 6, 8, 10].find((factor) => factor * unit >= value);
}

// Chart plots the last minute of several series. It shades the time that no sample covers, and draws no line across it.
export class Chart {
  #samples = [];
  #element;

  constructor(id) {
    this.#element = getElement(id);
  }

  // addSample takes the values of an interval, by the CSS class of their series. An undefined value interrupts its line.
  addSample(startTime, endTime, values) {
    this.#samples.push({ startTime, endTime, values });
  }

  #listGaps(now) {
    const coveredUntil = [now - chartWindowMilliseconds, ...this.#samples.map((sample) => sample.endTime)];
    const gaps = this.#samples.map((sample, index) => [coveredUntil[index], sample.startTime]).filter(([start, end]) => start < end);
    return now - coveredUntil.at(-1) > staleMilliseconds ? [...gaps, [coveredUntil.at(-1), now]] : gaps;
  }

  drawSamples() {
    const now = Date.now();
    this.#samples = this.#samples.filter((sample) => sample.endTime > now - chartWindowMilliseconds && sample.endTime <= now);
    const { width, height } = this.#element.getBoundingClientRect();
    if (width <= margin.left) return;
    const limit = getAxisLimit(Math.max(2, ...this.#samples.flatMap((sample) => Object.values(sample.values).map((value) => value ?? 0))));
    const getX = (time) => width - ((now - time) / chartWindowMilliseconds) * (width - margin.left);
    const getY = (value) => margin.top + (1 - value / limit) * (height - margin.top - margin.bottom);
    const gaps = this.#listGaps(now).map(([start, end]) => createShape("rect", {
      class: "gap", x: getX(start), y: margin.top, width: getX(end) - getX(start), height: getY(0) - margin.top,
    }));
    const grid = [0, limit / 2, limit].flatMap((value) => [
      createShape("path", { class: "grid", d: `M${margin.left} ${getY(value)}H${width}` }),
      createShape("text", { x: margin.left - 6, y: getY(value) + 4, "text-anchor": "end" }, formatNumber(value)),
    ]);
    const lines = Object.keys(this.#samples[0]?.values ?? {}).map((series) => {
      const commands = this.#samples.map(({ startTime, endTime, values }, index) => {
        if (values[series] === undefined) return "";
        const previous = this.#samples[index - 1];
        const point = `${getX(endTime)} ${getY(values[series])}`;
        return previous?.endTime === startTime && previous.values[series] !== undefined ? `L${point}` : `M${Math.max(margin.left, getX(startTime))} ${getY(values[series])}L${point}`;
      });
      return createShape("path", { class: series, d: commands.join("") });
    });
    this.#element.replaceChildren(
      ...gaps,
      ...grid,
      ...lines,
      createShape("text", { x: margin.left, y: height - 2 }, `${chartWindowMilliseconds / 1000} s ago`),
      createShape("text", { x: width, y: height - 2, "text-anchor": "end" }, "now"),
    );
  }
}
