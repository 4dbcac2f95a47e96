/** @import { Column } from "./grid.js" */
/** @import { CommitRow, Page } from "./rows.d.ts" */
import { readSystemTable } from "./api.js";
import { createCard, createElement } from "./dom.js";
import { formatTimeOfDay } from "./format.js";
import { defineNumberColumn, Grid } from "./grid.js";

/**
 * @param {string} title
 * @param {(commit: CommitRow) => string} getValue
 * @param {string} className
 * @returns {Column<CommitRow>}
 */
function defineTextColumn(title, getValue, className) {
  /** @param {CommitRow} commit */
  const render = (commit) =>
    createElement("span", { className: "clamped", title: getValue(commit) }, getValue(commit));
  return { title, getValue, render, className };
}

/** @type {Column<CommitRow>[]} */
const COLUMNS = [
  defineNumberColumn("Version", (commit) => commit.version, String),
  {
    title: "Time",
    getValue: (commit) => commit.commit_time,
    render: (commit) => formatTimeOfDay(commit.commit_time),
  },
  defineTextColumn("Message", (commit) => commit.message, "text"),
  defineTextColumn("Idempotency key", (commit) => commit.idempotency_key, "text"),
  defineNumberColumn("Tables", (commit) => commit.table_count, String),
  defineTextColumn("Changed", (commit) => commit.table_names, "wide"),
];

/**
 * @param {string} filterText
 * @returns {Page}
 */
export function createCommitsPage(filterText) {
  const grid = new Grid(COLUMNS, { emptyText: "The retained history has no commit.", filterText });
  return {
    element: createCard("The newest commits", grid.element),
    refreshers: [async () => grid.setRows(await readSystemTable("commits"))],
  };
}
