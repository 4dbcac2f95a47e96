// Decides what needs an operator's attention. docs/operations/console.md lists these rules.

/** @import { HistoryRow, NodeRow, RunningStatement, TableRow } from "./rows.d.ts" */
import { computeAgeMs } from "./api.js";
import {
  formatAge,
  formatCount,
  formatDuration,
  formatQuantity,
  formatTableName,
} from "./format.js";

export const MAX_BACKLOG = 2048;
export const LONG_STATEMENT_MS = 10_000;

const LONG_PAUSE_MS = 500;
const SLOW_NODE_FACTOR = 5;
const MIN_SLOW_P99_MS = 100;
const DEPARTURE_NOTICE_MS = 600_000;

/**
 * @typedef {object} Problem
 * @property {"critical" | "warning"} level
 * @property {string} subject
 * @property {string} label one or two words
 * @property {string} description
 * @property {string} link
 */

/**
 * A node that dies leaves the membership within seconds, so only this page remembers it.
 *
 * @type {Map<string, number>}
 */
const lastSeenMsByNode = new Map();

/**
 * @param {string} page
 * @param {string} filterText
 */
export function createLink(page, filterText) {
  return `#${page}?${new URLSearchParams({ filter: filterText })}`;
}

/**
 * Returns the lower median of the p99 of the nodes that execute statements regularly.
 *
 * @param {NodeRow[]} nodes
 */
function computeTypicalP99(nodes) {
  const latencies = nodes
    .filter((node) => (node.statements_per_s ?? 0) >= 1)
    .map((node) => node.statement_p99_ms ?? 0)
    .sort((left, right) => left - right);
  return latencies[Math.floor((latencies.length - 1) / 2)] ?? Number.POSITIVE_INFINITY;
}

/**
 * @param {NodeRow} node
 * @param {number} typicalP99
 * @returns {Pick<Problem, "level" | "label" | "description"> | null}
 */
function diagnoseNode(node, typicalP99) {
  const p99 = node.statement_p99_ms ?? 0;
  if (node.state === "unreachable") {
    return { level: "critical", label: "unreachable", description: "does not answer other nodes." };
  }
  if (node.state === "impaired") {
    return {
      level: "critical",
      label: "impaired",
      description: "cannot reach the store or the sequencer.",
    };
  }
  if (node.failing_table_count) {
    const tables = formatQuantity(node.failing_table_count, "table");
    return {
      level: "warning",
      label: "failing",
      description: `cannot compact ${tables}. Its log has the cause.`,
    };
  }
  if ((node.max_pause_ms ?? 0) > LONG_PAUSE_MS) {
    const description = `paused for ${formatDuration(node.max_pause_ms)}. Check its host and its heap.`;
    return { level: "warning", label: "slow", description };
  }
  if (
    (node.statements_per_s ?? 0) >= 1 &&
    p99 > Math.max(MIN_SLOW_P99_MS, SLOW_NODE_FACTOR * typicalP99)
  ) {
    const description = `has a statement p99 of ${formatDuration(p99)}; a typical node has ${formatDuration(typicalP99)}.`;
    return { level: "warning", label: "slow", description };
  }
  return null;
}

/**
 * @param {NodeRow[]} nodes
 * @returns {Problem[]}
 */
export function findNodeProblems(nodes) {
  const typicalP99 = computeTypicalP99(nodes);
  /** @type {Problem[]} */
  const problems = [];
  const nowMs = performance.now();
  for (const node of nodes) {
    lastSeenMsByNode.set(node.node, nowMs);
    const diagnosis = diagnoseNode(node, typicalP99);
    if (diagnosis)
      problems.push({ ...diagnosis, subject: node.node, link: createLink("nodes", node.node) });
  }
  for (const [subject, lastSeenMs] of lastSeenMsByNode) {
    if (lastSeenMs < nowMs && nowMs - lastSeenMs < DEPARTURE_NOTICE_MS) {
      const description = `is no longer a member. It was last seen ${formatAge(nowMs - lastSeenMs)}.`;
      problems.push({ level: "warning", label: "left", subject, description, link: "#nodes" });
    }
  }
  if (!nodes.some((node) => node.is_sequencer)) {
    const description = "is missing, so no commit can complete. Check the catalog's quorum.";
    problems.push({
      level: "critical",
      label: "no commits",
      subject: "The sequencer",
      description,
      link: "#nodes",
    });
  }
  return problems;
}

/** @param {TableRow} table */
export function getTableLevel(table) {
  if (table.state === "ok") return "good";
  return table.state === "throttled" ? "critical" : "warning";
}

/** @param {TableRow} table */
function describeTableState({ state, backlog, last_commit_time }) {
  if (state === "stalled") {
    return `had frequent commits, but its last was ${formatAge(computeAgeMs(last_commit_time ?? ""))}. Check its writer.`;
  }
  const consequence =
    state === "throttled"
      ? "Writes are being refused."
      : `Writes are refused above ${MAX_BACKLOG}.`;
  return `has ${backlog} files and deletes that await compaction. ${consequence}`;
}

/**
 * @param {TableRow[]} tables
 * @returns {Problem[]}
 */
export function findTableProblems(tables) {
  return tables.flatMap((table) => {
    const level = getTableLevel(table);
    const subject = formatTableName(table);
    const link = createLink("tables", subject);
    return level === "good"
      ? []
      : { level, label: table.state, subject, description: describeTableState(table), link };
  });
}

/**
 * @param {RunningStatement[]} statements
 * @returns {Problem[]}
 */
export function findStatementProblems(statements) {
  return statements
    .filter((statement) => statement.elapsed_ms > LONG_STATEMENT_MS)
    .map((statement) => ({
      level: "warning",
      label: "long-running",
      subject: "A statement",
      description: `has run for ${formatDuration(statement.elapsed_ms)} on ${statement.node}: ${statement.sql}`,
      link: "#statements",
    }));
}

/**
 * @param {HistoryRow[]} recentRows
 * @returns {Problem[]}
 */
export function findRequestProblems(recentRows) {
  /** @type {Problem[]} */
  const problems = [];
  for (const [kind, subject] of [
    ["query", "Queries"],
    ["commit", "Commits"],
  ]) {
    const rows = recentRows.filter((row) => row.kind === kind);
    const failureCount = rows.reduce((sum, row) => sum + row.failure_count, 0);
    const refusalCount = rows.reduce((sum, row) => sum + row.refusal_count, 0);
    const common = { subject: String(subject), link: "#nodes" };
    if (failureCount > 0) {
      const description = `failed ${formatCount(failureCount)} times in the last 30 s. The nodes' logs have the cause.`;
      problems.push({ ...common, level: "critical", label: "errors", description });
    }
    if (refusalCount > 0) {
      const description = `were refused ${formatCount(refusalCount)} times in the last 30 s, for overload, a backlog or a quota.`;
      problems.push({ ...common, level: "warning", label: "refused", description });
    }
  }
  return problems;
}
