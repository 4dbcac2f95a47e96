/** @import { Column } from "./grid.js" */
/** @import { Page, TableRow } from "./rows.d.ts" */
import { computeAgeMs, readSystemTable } from "./api.js";
import { createBadge, createCard, createElement, createMeter } from "./dom.js";
import { formatAge, formatBytes, formatCount, formatTableName, quoteIdentifier } from "./format.js";
import { defineNumberColumn, Grid } from "./grid.js";
import { getTableLevel, MAX_BACKLOG } from "./health.js";
import { createEditorLink } from "./sql-page.js";

/** @type {Column<TableRow>[]} */
const COLUMNS = [
  {
    title: "Table",
    getValue: formatTableName,
    render: (table) => {
      const sql = `SHOW CREATE TABLE ${quoteIdentifier(table.table_schema)}.${quoteIdentifier(table.table_name)}`;
      return createElement("a", { href: createEditorLink(sql) }, formatTableName(table));
    },
  },
  {
    title: "State",
    getValue: (table) => table.state,
    render: (table) => createBadge(table.state, getTableLevel(table)),
  },
  {
    title: "Last commit",
    className: "number",
    getValue: (table) =>
      table.last_commit_time ? computeAgeMs(table.last_commit_time) : Number.MAX_VALUE,
    render: (table) =>
      table.last_commit_time
        ? formatAge(computeAgeMs(table.last_commit_time))
        : "before the retained history",
  },
  {
    title: "Backlog",
    className: "number",
    getValue: (table) => table.backlog,
    render: (table) =>
      createMeter(
        table.backlog / MAX_BACKLOG,
        formatCount(table.backlog),
        table.state === "stalled" ? "good" : getTableLevel(table),
      ),
  },
  defineNumberColumn("Pending deletes", (table) => table.pending_delete_count, formatCount),
  defineNumberColumn("Stored rows", (table) => table.stored_row_count, formatCount),
  defineNumberColumn("Size", (table) => table.stored_bytes, formatBytes),
  defineNumberColumn("Files", (table) => table.file_count, formatCount),
];

/**
 * @param {string} filterText
 * @returns {Page}
 */
export function createTablesPage(filterText) {
  const grid = new Grid(COLUMNS, {
    emptyText: "This token can read no table.",
    filterText,
  });

  async function refreshTables() {
    const tables = await readSystemTable("table_storage");
    grid.setRows(
      tables.sort(
        (left, right) =>
          Number(left.state === "ok") - Number(right.state === "ok") ||
          right.backlog - left.backlog,
      ),
    );
  }

  return {
    element: createCard("Freshness, backlog and size", grid.element),
    refreshers: [refreshTables],
  };
}
