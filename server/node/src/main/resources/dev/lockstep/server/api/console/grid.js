/** @import { Child } from "./dom.js" */
import { createBlock, createElement } from "./dom.js";
import { formatQuantity, MISSING } from "./format.js";

const PAGE_SIZE = 100;
const COLLATOR = new Intl.Collator("en", { numeric: true });

/** @typedef {string | number | null} CellValue */

/**
 * @template Row
 * @typedef {object} Column
 * @property {string} title
 * @property {(row: Row) => CellValue} getValue what sorting and the filter compare
 * @property {(row: Row) => Child} [render]
 * @property {string} [className]
 */

/**
 * @template Row
 * @param {string} title
 * @param {(row: Row) => number | null} getValue
 * @param {(value: number | null) => string} format
 * @returns {Column<Row>}
 */
export function defineNumberColumn(title, getValue, format) {
  return { title, getValue, render: (row) => format(getValue(row)), className: "number" };
}

/**
 * @param {CellValue} left
 * @param {CellValue} right
 */
function compareValues(left, right) {
  if (left === null || right === null) return Number(right === null) - Number(left === null);
  return typeof left === "number" && typeof right === "number"
    ? left - right
    : COLLATOR.compare(String(left), String(right));
}

/**
 * A table whose sort order, filter and length survive a change of its rows.
 *
 * @template Row
 */
export class Grid {
  /** @type {Row[] | null} */
  #rows = null;
  /** @type {Column<Row> | null} */
  #sortColumn = null;
  #isDescending = false;
  #maxRowCount = PAGE_SIZE;
  #columns;
  #emptyText;
  #filter = createElement("input", { type: "search", placeholder: "Filter", ariaLabel: "Filter" });
  #body = createElement("tbody");
  #footer = createBlock("grid-footer", "Loading…");
  #headers;

  /**
   * @param {Column<Row>[]} columns
   * @param {{ emptyText: string, filterText?: string }} options without filterText, it has no filter
   */
  constructor(columns, { emptyText, filterText }) {
    this.#columns = columns;
    this.#emptyText = emptyText;
    this.#filter.hidden = filterText === undefined;
    this.#filter.value = filterText ?? "";
    this.#filter.oninput = () => this.#renderRows();
    this.#headers = columns.map((column) => {
      const button = createElement("button", { onclick: () => this.#sortBy(column) }, column.title);
      return createElement("th", { className: column.className ?? "" }, button);
    });
    const head = createElement("thead", {}, createElement("tr", {}, ...this.#headers));
    const table = createBlock("scroller", createElement("table", {}, head, this.#body));
    this.element = createBlock("grid", this.#filter, table, this.#footer);
  }

  /** @param {Row[]} rows */
  setRows(rows) {
    this.#rows = rows;
    const selection = getSelection();
    // A refresh must not remove the text that the user is copying.
    if (selection === null || selection.isCollapsed || !this.#body.contains(selection.anchorNode)) {
      this.#renderRows();
    }
  }

  /** @param {Column<Row>} column */
  #sortBy(column) {
    this.#isDescending =
      this.#sortColumn === column ? !this.#isDescending : column.className === "number";
    this.#sortColumn = column;
    const direction = this.#isDescending ? "descending" : "ascending";
    this.#headers.forEach((header, index) => {
      header.ariaSort = this.#columns[index] === column ? direction : null;
    });
    this.#renderRows();
  }

  /** @param {Row[]} rows */
  #selectRows(rows) {
    const text = this.#filter.value.trim().toLowerCase();
    /** @param {CellValue} value */
    const matchesText = (value) => typeof value === "string" && value.toLowerCase().includes(text);
    const selected = rows.filter(
      (row) => text === "" || this.#columns.some((column) => matchesText(column.getValue(row))),
    );
    const column = this.#sortColumn;
    const sign = this.#isDescending ? -1 : 1;
    return column === null
      ? selected
      : selected.sort(
          (left, right) => sign * compareValues(column.getValue(left), column.getValue(right)),
        );
  }

  /** @param {Row} row */
  #renderRow(row) {
    const cells = this.#columns.map((column) =>
      createElement(
        "td",
        { className: column.className ?? "" },
        column.render?.(row) ?? String(column.getValue(row) ?? MISSING),
      ),
    );
    return createElement("tr", {}, ...cells);
  }

  #renderRows() {
    if (this.#rows === null) return;
    const rows = this.#selectRows(this.#rows);
    this.#body.replaceChildren(
      ...rows.slice(0, this.#maxRowCount).map((row) => this.#renderRow(row)),
    );
    this.#footer.replaceChildren();
    if (rows.length === 0) {
      this.#footer.append(this.#rows.length === 0 ? this.#emptyText : "No row matches the filter.");
    } else if (rows.length > this.#maxRowCount) {
      const showMore = () => {
        this.#maxRowCount *= 4;
        this.#renderRows();
      };
      this.#footer.append(
        `${this.#maxRowCount} of ${formatQuantity(rows.length, "row")}`,
        createElement("button", { onclick: showMore }, "Show more"),
      );
    }
  }
}
