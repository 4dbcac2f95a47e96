/** @import { ChartData } from "./chart.js" */
/** @import { Column } from "./grid.js" */
/** @import { QueryResult } from "./rows.d.ts" */
import { Chart } from "./chart.js";
import { createBlock, createElement } from "./dom.js";
import { formatCount } from "./format.js";
import { Grid } from "./grid.js";

const NUMERIC_TYPE = /^(U?(TINY|SMALL|BIG|HUGE)INT|U?INTEGER|FLOAT|DOUBLE|DECIMAL\(\d+, ?\d+\))$/;
const TEMPORAL_TYPE = /^(DATE|TIMESTAMP[A-Z_ ]*)$/;
const MAX_SERIES_COUNT = 6;
const MAX_BAR_COUNT = 200;
const MAX_POINT_COUNT = 20_000;

/** @param {unknown} value */
function toText(value) {
  if (value === null) return "NULL";
  return typeof value === "object" ? JSON.stringify(value) : String(value);
}

/** @param {unknown} value */
function toFiniteNumber(value) {
  return value !== null && Number.isFinite(Number(value)) ? Number(value) : null;
}

/**
 * Reads a time without an offset as UTC, so that no change of the local offset distorts the axis.
 *
 * @param {unknown} value
 */
function toEpochMs(value) {
  const text = String(value);
  return toFiniteNumber(Date.parse(/T[\d:.]+$/.test(text) ? `${text}Z` : text));
}

/** @param {QueryResult} result */
export function renderTable({ columns, rows }) {
  /** @type {Column<unknown[]>[]} */
  const gridColumns = columns.map(({ name, type }, index) => {
    const isNumeric = NUMERIC_TYPE.test(type);
    return {
      title: name,
      className: isNumeric ? "number" : "verbatim",
      getValue: (row) =>
        isNumeric || row[index] === null ? toFiniteNumber(row[index]) : toText(row[index]),
      render: (row) =>
        createElement("span", { className: row[index] === null ? "null" : "" }, toText(row[index])),
    };
  });
  const grid = new Grid(gridColumns, { emptyText: "The query returned no rows." });
  grid.setRows(rows);
  return grid.element;
}

/**
 * Plots the other numeric columns over the first: as lines over a time or a number, else as bars.
 *
 * @param {QueryResult} result
 */
export function renderChart({ columns, rows }) {
  const axisType = columns[0]?.type ?? "";
  const hasBars = !NUMERIC_TYPE.test(axisType) && !TEMPORAL_TYPE.test(axisType);
  const valueColumns = [...columns.entries()].filter(
    ([index, { type }]) => index > 0 && NUMERIC_TYPE.test(type),
  );
  const maxRowCount = hasBars ? MAX_BAR_COUNT : MAX_POINT_COUNT;
  if (
    valueColumns.length === 0 ||
    valueColumns.length > MAX_SERIES_COUNT ||
    rows.length > maxRowCount
  ) {
    const limits = `1 to ${MAX_SERIES_COUNT} numeric columns after it, and at most ${maxRowCount} rows`;
    return createBlock("grid-footer", `A chart needs a first column for its axis, ${limits}.`);
  }

  const toPosition = NUMERIC_TYPE.test(axisType) ? toFiniteNumber : toEpochMs;
  const points = rows
    .flatMap((row, index) => {
      const position = hasBars ? index : toPosition(row[0]);
      return position === null ? [] : { position, row };
    })
    .sort((left, right) => left.position - right.position);
  /** @type {ChartData} */
  const data = {
    hasBars,
    positions: points.map((point) => point.position),
    getLabel: (index) =>
      toText(points[index]?.row[0]).replace(/^([\d-]+)T(\d\d:\d\d)(:00Z?$)?/, "$1 $2"),
    formatValue: formatCount,
    series: valueColumns.map(([columnIndex, { name }], seriesIndex) => ({
      name,
      color: `series-${seriesIndex}`,
      values: points.map((point) => toFiniteNumber(point.row[columnIndex])),
    })),
  };
  const chart = new Chart();
  chart.setData(data);
  return chart.element;
}
