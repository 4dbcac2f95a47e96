/** @import { Column } from "./grid.js" */
/** @import { Page, QueryLogRow, RunningStatement } from "./rows.d.ts" */
import { cancelStatement, listRunningStatements, readClockMs, readSystemTable } from "./api.js";
import { createBadge, createBlock, createCard, createElement, describeError } from "./dom.js";
import { formatDuration, formatTimeOfDay } from "./format.js";
import { defineNumberColumn, Grid } from "./grid.js";
import { LONG_STATEMENT_MS } from "./health.js";

const SLOWEST_COUNT = 50;
const SLOWEST_PERIOD_MS = 600_000;

/** @type {Column<{ sql: string }>} */
const SQL_COLUMN = {
  title: "SQL",
  className: "wide",
  getValue: ({ sql }) => sql,
  render: ({ sql }) => createElement("code", { className: "clamped", title: sql }, sql),
};

/** @type {Column<QueryLogRow>[]} */
const LOG_COLUMNS = [
  defineNumberColumn("Elapsed", (row) => row.elapsed_ms, formatDuration),
  SQL_COLUMN,
  {
    title: "Outcome",
    getValue: (row) => row.outcome,
    render: ({ outcome }) =>
      createBadge(outcome.toLowerCase(), outcome === "OK" ? "good" : "warning"),
  },
  defineNumberColumn("Queued", (row) => row.queue_ms, formatDuration),
  defineNumberColumn(
    "Planning",
    (row) => row.plan_ms && row.plan_ms + (row.parse_ms ?? 0),
    formatDuration,
  ),
  defineNumberColumn("Fetching", (row) => row.fetch_ms, formatDuration),
  defineNumberColumn("CPU", (row) => row.cpu_ms, formatDuration),
  { title: "Node", getValue: (row) => row.node },
  { title: "Tenant", getValue: (row) => row.tenant },
  {
    title: "Ended",
    getValue: (row) => row.end_time,
    render: (row) => formatTimeOfDay(row.end_time),
  },
];

/**
 * @param {string} filterText
 * @param {boolean} isTenant a token with claims has no query log
 * @returns {Page}
 */
export function createStatementsPage(filterText, isTenant) {
  const notice = createElement("p", { className: "label", role: "status" });

  /** @param {RunningStatement} statement */
  async function cancelAfterConfirmation({ id, sql }) {
    if (!confirm(`Cancel this statement?\n\n${sql}`)) return;
    try {
      await cancelStatement(id);
      notice.textContent = `Cancelled statement ${id}.`;
      await refreshRunning();
    } catch (error) {
      notice.textContent = describeError(error);
    }
  }

  /** @type {Column<RunningStatement>[]} */
  const runningColumns = [
    {
      title: "Elapsed",
      className: "number",
      getValue: (statement) => statement.elapsed_ms,
      render: ({ elapsed_ms }) =>
        elapsed_ms > LONG_STATEMENT_MS
          ? createBadge(formatDuration(elapsed_ms), "warning")
          : formatDuration(elapsed_ms),
    },
    SQL_COLUMN,
    { title: "Node", getValue: (statement) => statement.node },
    { title: "Token", getValue: (statement) => statement.token_id },
    {
      title: "Action",
      getValue: () => null,
      render: (statement) =>
        createElement("button", { onclick: () => cancelAfterConfirmation(statement) }, "Cancel"),
    },
  ];
  const runningGrid = new Grid(runningColumns, { emptyText: "No statement is running." });
  const logGrid = new Grid(LOG_COLUMNS, {
    emptyText: "No query has finished in that time.",
    filterText,
  });

  async function refreshRunning() {
    runningGrid.setRows(await listRunningStatements());
  }

  async function refreshLog() {
    logGrid.setRows(
      await readSystemTable("query_log", {
        slowest: String(SLOWEST_COUNT),
        start_ms: String(readClockMs() - SLOWEST_PERIOD_MS),
      }),
    );
  }

  const element = createBlock("stack", createCard("Running", runningGrid.element, notice));
  if (isTenant) return { element, refreshers: [refreshRunning] };
  element.append(createCard("Slowest queries of the last 10 minutes", logGrid.element));
  return { element, refreshers: [refreshRunning, refreshLog] };
}
