import { formatNumber, getElement } from "./dom.js";

const windowMilliseconds = 60_000;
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

// Chart plots the last minute of one or more series. An undefined value leaves a gap.
export class Chart {
  #samples = [];
  #element;

  constructor(id) {
    this.#element = getElement(id);
  }

  addSample(time, values) {
    this.#samples = [...this.#samples.filter((sample) => sample.time > time - windowMilliseconds), { time, values }];
    const { width, height } = this.#element.getBoundingClientRect();
    const limit = getAxisLimit(Math.max(2, ...this.#samples.flatMap((sample) => sample.values.map((value) => value ?? 0))));
    const getX = (sample) => width - ((time - sample.time) / windowMilliseconds) * (width - margin.left);
    const getY = (value) => margin.top + (1 - value / limit) * (height - margin.top - margin.bottom);
    const grid = [0, limit / 2, limit].flatMap((value) => [
      createShape("path", { class: "grid", d: `M${margin.left} ${getY(value)}H${width}` }),
      createShape("text", { x: margin.left - 6, y: getY(value) + 4, "text-anchor": "end" }, formatNumber(value)),
    ]);
    const lines = values.map((_, seriesIndex) => {
      const commands = this.#samples.map((sample, index) => {
        if (sample.values[seriesIndex] === undefined) return "";
        const point = `${getX(sample)} ${getY(sample.values[seriesIndex])}`;
        return this.#samples[index - 1]?.values[seriesIndex] === undefined ? `M${point}h0` : `L${point}`;
      });
      return createShape("path", { class: `series-${seriesIndex}`, d: commands.join("") });
    });
    this.#element.replaceChildren(
      ...grid,
      ...lines,
      createShape("text", { x: margin.left, y: height - 2 }, "60 s ago"),
      createShape("text", { x: width, y: height - 2, "text-anchor": "end" }, "now"),
    );
  }
}
