import { createBlock, createElement, createSvgElement } from "./dom.js";

const MARGIN = { top: 10, right: 14, bottom: 24, left: 60 };
const PIXELS_PER_LABEL = 130;
const PIXELS_PER_CHARACTER = 7;

/**
 * @typedef {object} Series
 * @property {string} name
 * @property {string} color a class that sets the CSS color
 * @property {(number | null)[]} values one for each position; null leaves a gap
 *
 * @typedef {object} ChartData
 * @property {number[]} positions ascending
 * @property {Series[]} series
 * @property {(index: number) => string} getLabel
 * @property {(value: number) => string} formatValue
 * @property {boolean} [isLogarithmic] needs positive values
 * @property {boolean} [hasBars] needs the positions 0, 1, 2 and so on
 *
 * @typedef {{ toX: (position: number) => number, toY: (value: number) => number }} Scales
 */

/**
 * Returns powers of 10 that cover the values.
 *
 * @param {number[]} values
 */
function computeLogarithmicTicks(values) {
  const exponents = values.length > 0 ? values.map(Math.log10) : [0];
  const first = Math.floor(Math.min(...exponents));
  const length = Math.floor(Math.max(...exponents)) - first + 2;
  return Array.from({ length }, (_, index) => 10 ** (first + index));
}

/**
 * Returns round values that cover the values and 0.
 *
 * @param {number[]} values
 */
function computeLinearTicks(values) {
  const minimum = values.reduce((left, right) => Math.min(left, right), 0);
  const maximum = values.reduce((left, right) => Math.max(left, right), 0) || (minimum < 0 ? 0 : 1);
  const minStep = (maximum - minimum) / 4;
  const magnitude = 10 ** Math.floor(Math.log10(minStep));
  const step = magnitude * ([1, 2, 5].find((factor) => factor * magnitude >= minStep) ?? 10);
  const first = Math.floor(minimum / step);
  return Array.from(
    { length: Math.ceil(maximum / step) - first + 1 },
    (_, index) => (first + index) * step,
  );
}

/**
 * @param {ChartData} data
 * @param {Series} series
 * @param {Scales} scales
 */
function drawLine({ positions }, { values, color }, { toX, toY }) {
  const path = positions.map((position, index) => {
    const value = values[index] ?? null;
    if (value === null) return "";
    const point = `${toX(position).toFixed(1)} ${toY(value).toFixed(1)}`;
    if ((values[index - 1] ?? null) !== null) return `L${point}`;
    // A value between two gaps becomes a small circle.
    return (values[index + 1] ?? null) === null ? `M${point}m0 -1a1.2 1.2 0 1 0 .1 0` : `M${point}`;
  });
  return createSvgElement("path", { d: path.join(""), class: `line ${color}` });
}

/**
 * @param {ChartData} data
 * @param {Series} series
 * @param {Scales} scales
 */
function drawBars(data, series, { toX, toY }) {
  const width = Math.min(60, (0.75 * (toX(1) - toX(0))) / data.series.length);
  const offset = (data.series.indexOf(series) - data.series.length / 2) * width;
  const path = series.values.map((value, index) =>
    value === null
      ? ""
      : `M${toX(index) + offset} ${toY(0)}V${toY(value)}h${0.92 * width}V${toY(0)}z`,
  );
  return createSvgElement("path", { d: path.join(""), class: `bars ${series.color}` });
}

/**
 * @param {ChartData} data
 * @param {Scales} scales
 * @param {number} y
 */
function drawLabels({ positions, getLabel, hasBars }, { toX }, y) {
  const spacing = hasBars ? Math.max(toX(1) - toX(0), PIXELS_PER_LABEL / 2) : PIXELS_PER_LABEL;
  const maxLength = Math.floor(spacing / PIXELS_PER_CHARACTER);
  const endX = toX(positions.at(-1) ?? 0) - (hasBars ? 0 : PIXELS_PER_LABEL / 4);
  const labels = [];
  let nextX = 0;
  for (const [index, position] of positions.entries()) {
    const x = toX(position);
    if (x >= nextX && (x <= endX || index === 0)) {
      const text = getLabel(index);
      const shortened = text.length > maxLength ? `${text.slice(0, maxLength - 1)}…` : text;
      labels.push(createSvgElement("text", { x, y, "text-anchor": "middle" }, shortened));
      nextX = x + spacing - 1;
    }
  }
  return labels;
}

/** Lines or bars, with a legend that shows the values under the pointer. */
export class Chart {
  /** @type {ChartData | null} */
  #data = null;
  #legend = createBlock("legend");
  #plot = createBlock("plot");
  element = createBlock("chart", this.#legend, this.#plot);

  constructor() {
    new ResizeObserver(() => this.#draw()).observe(this.#plot);
  }

  /** @param {ChartData} data */
  setData(data) {
    this.#data = data;
    this.#draw();
  }

  /**
   * @param {ChartData} data
   * @param {number | null} index
   */
  #drawLegend(data, index) {
    const entries = data.series.map(({ name, color, values }) => {
      const value = index === null ? null : (values[index] ?? null);
      const text = createElement("b", {}, value === null ? "" : data.formatValue(value));
      return createElement("span", {}, createElement("i", { className: color }), name, text);
    });
    this.#legend.replaceChildren(
      ...entries,
      createBlock("label", index === null ? "" : data.getLabel(index)),
    );
  }

  #draw() {
    const data = this.#data;
    const { clientWidth: width, clientHeight: height } = this.#plot;
    if (data === null || width === 0) return;
    const values = data.series.flatMap((each) => each.values).filter((value) => value !== null);
    const ticks = (data.isLogarithmic ? computeLogarithmicTicks : computeLinearTicks)(values);
    const transform = data.isLogarithmic ? Math.log10 : Number;
    const [minValue, maxValue] = [transform(ticks[0] ?? 0), transform(ticks.at(-1) ?? 1)];
    const padding = data.hasBars ? 0.5 : 0;
    const start = (data.positions[0] ?? 0) - padding;
    const length = (data.positions.at(-1) ?? 0) + padding - start || 1;
    const [right, bottom] = [width - MARGIN.right, height - MARGIN.bottom];
    /** @type {Scales} */
    const scales = {
      toX: (position) => MARGIN.left + ((position - start) / length) * (right - MARGIN.left),
      toY: (value) =>
        bottom - ((transform(value) - minValue) / (maxValue - minValue)) * (bottom - MARGIN.top),
    };

    const cursor = createSvgElement("path", { class: "cursor" });
    const svg = createSvgElement("svg", { width, height, role: "img" });
    svg.ariaLabel = `Chart of ${data.series.map((each) => each.name).join(", ")}`;
    for (const tick of ticks) {
      const y = Math.round(scales.toY(tick)) + 0.5;
      svg.append(
        createSvgElement("path", { d: `M${MARGIN.left} ${y}H${right}`, class: "gridline" }),
        createSvgElement(
          "text",
          { x: MARGIN.left - 8, y: y + 4, "text-anchor": "end" },
          data.formatValue(tick),
        ),
      );
    }
    const marks = data.series.map((series) =>
      (data.hasBars ? drawBars : drawLine)(data, series, scales),
    );
    svg.append(...drawLabels(data, scales, height - 5), ...marks.reverse(), cursor);
    svg.onpointermove = (event) => {
      const pointerX = event.clientX - svg.getBoundingClientRect().left;
      const distances = data.positions.map((position) => Math.abs(scales.toX(position) - pointerX));
      const index = distances.indexOf(Math.min(...distances));
      cursor.setAttribute(
        "d",
        `M${scales.toX(data.positions[index] ?? start)} ${MARGIN.top}V${bottom}`,
      );
      this.#drawLegend(data, index < 0 ? null : index);
    };
    svg.onpointerleave = () => this.#draw();
    this.#drawLegend(data, null);
    this.#plot.replaceChildren(svg);
  }
}
