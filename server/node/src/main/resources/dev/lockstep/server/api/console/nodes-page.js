/** @import { Column } from "./grid.js" */
/** @import { Problem } from "./health.js" */
/** @import { NodeRow, Page } from "./rows.d.ts" */
import { computeAgeMs, readSystemTable } from "./api.js";
import { createBadge, createBlock, createCard, createMeter } from "./dom.js";
import { formatBytes, formatCount, formatDuration } from "./format.js";
import { defineNumberColumn, Grid } from "./grid.js";
import { findNodeProblems } from "./health.js";

/** @typedef {NodeRow & { problem: Problem | undefined }} DiagnosedNode */

/** @type {Column<DiagnosedNode>[]} */
const COLUMNS = [
  {
    title: "Node",
    getValue: (node) => [node.node, node.zone, node.duties].join(" "),
    render: (node) =>
      createBlock(
        "",
        createBlock(
          "name",
          node.node,
          ...(node.is_sequencer ? [createBadge("sequencer", "accent")] : []),
        ),
        createBlock(
          "label",
          [node.zone, node.duties.replaceAll(",", ", ")].filter(Boolean).join(" · "),
        ),
      ),
  },
  {
    title: "State",
    getValue: (node) => node.problem?.label ?? node.state,
    render: ({ problem, state }) =>
      problem
        ? Object.assign(createBadge(problem.label, problem.level), { title: problem.description })
        : createBadge(state, state === "ready" ? "good" : "unknown"),
  },
  {
    title: "CPU cores",
    className: "number",
    getValue: (node) => node.cpu_cores,
    render: (node) =>
      createMeter(
        (node.cpu_cores ?? 0) / node.core_count,
        `${formatCount(node.cpu_cores)} of ${node.core_count}`,
      ),
  },
  {
    title: "Heap",
    className: "number",
    getValue: (node) => node.heap_bytes,
    render: (node) =>
      createMeter(
        (node.heap_bytes ?? 0) / (node.max_heap_bytes ?? 1),
        formatBytes(node.heap_bytes),
      ),
  },
  defineNumberColumn("Statements/s", (node) => node.statements_per_s, formatCount),
  defineNumberColumn("p50", (node) => node.statement_p50_ms, formatDuration),
  defineNumberColumn("p99", (node) => node.statement_p99_ms, formatDuration),
  defineNumberColumn("Commits/s", (node) => node.commits_per_s, formatCount),
  defineNumberColumn("Commit p99", (node) => node.commit_p99_ms, formatDuration),
  defineNumberColumn("Pause", (node) => node.max_pause_ms, formatDuration),
  defineNumberColumn("Queued", (node) => node.queued_requests, formatCount),
  defineNumberColumn("Resident", (node) => node.resident_bytes, formatBytes),
  defineNumberColumn(
    "Uptime",
    (node) => (node.start_time ? computeAgeMs(node.start_time) : null),
    formatDuration,
  ),
];

/**
 * @param {string} filterText
 * @returns {Page}
 */
export function createNodesPage(filterText) {
  const grid = new Grid(COLUMNS, { emptyText: "No node is a member.", filterText });

  async function refreshNodes() {
    const nodes = await readSystemTable("nodes");
    const problems = findNodeProblems(nodes);
    grid.setRows(
      nodes
        .map((node) => ({ ...node, problem: problems.find((each) => each.subject === node.node) }))
        .sort((left, right) => Number(!left.problem) - Number(!right.problem)),
    );
  }

  return {
    element: createCard("Load and latency in the last 30 s", grid.element),
    refreshers: [refreshNodes],
  };
}
