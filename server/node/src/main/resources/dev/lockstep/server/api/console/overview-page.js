/** @import { Problem } from "./health.js" */
/** @import { HistoryRow, NodeRow, Page } from "./rows.d.ts" */
import { computeAgeMs, listRunningStatements, readSystemTable } from "./api.js";
import { Chart } from "./chart.js";
import { createBadge, createBlock, createCard, createElement } from "./dom.js";
import { formatCount, formatDuration, formatQuantity, formatTimeOfDay, MISSING } from "./format.js";
import {
  createLink,
  findNodeProblems,
  findRequestProblems,
  findStatementProblems,
  findTableProblems,
} from "./health.js";

const INTERVAL_MS = 10_000;
const HISTORY_MS = 1_800_000;
const RECENT_INTERVAL_COUNT = 3;
const MAX_LISTED_PROBLEM_COUNT = 3;

/** The verdict, from several sources of problems that arrive separately. */
class HealthSummary {
  /** @type {Map<string, Problem[] | null>} Null while a source is unknown. */
  #problemsBySource = new Map();
  element = createElement("section", { className: "card health", ariaLabel: "Health" });

  /**
   * Returns a refresher that reports the result of findProblems.
   *
   * @param {string} source
   * @param {() => Promise<Problem[]>} findProblems
   */
  addSource(source, findProblems) {
    this.#problemsBySource.set(source, null);
    this.#render();
    return async () => {
      let problems = null;
      try {
        problems = await findProblems();
      } finally {
        this.#problemsBySource.set(source, problems);
        this.#render();
      }
    };
  }

  #render() {
    const unknownSources = [...this.#problemsBySource]
      .filter(([, list]) => !list)
      .map(([name]) => name);
    const problems = [...this.#problemsBySource.values()].flatMap((list) => list ?? []);
    let [level, title] = ["good", "The cluster is healthy"];
    if (problems.length > 0) {
      level = problems.some((problem) => problem.level === "critical") ? "critical" : "warning";
      title = `${formatQuantity(problems.length, "problem")} to look at`;
    } else if (unknownSources.length > 0) {
      [level, title] = ["unknown", `Waiting for the state of ${unknownSources.join(", ")}`];
    }
    this.element.className = `card health ${level}`;
    this.element.replaceChildren(
      createElement("h2", {}, title),
      ...[...this.#problemsBySource].flatMap(([source, list]) =>
        renderProblems(source, list ?? []),
      ),
    );
  }
}

/**
 * @param {string} source
 * @param {Problem[]} problems
 */
function renderProblems(source, problems) {
  const rows = problems
    .toSorted((left, right) => left.level.localeCompare(right.level))
    .slice(0, MAX_LISTED_PROBLEM_COUNT)
    .map(({ level, label, subject, description, link }) => {
      const text = createElement("span", {}, createElement("b", {}, subject), ` ${description}`);
      return createElement(
        "a",
        { href: link, className: "problem" },
        createBadge(label, level),
        text,
      );
    });
  if (problems.length > rows.length) {
    const text = `and ${problems.length - rows.length} more among the ${source}`;
    rows.push(createElement("a", { href: `#${source}`, className: "problem more" }, text));
  }
  return rows;
}

/** @param {string} title */
function createTile(title) {
  const value = createBlock("value", MISSING);
  return { value, element: createBlock("card tile", createBlock("label", title), value) };
}

/**
 * @param {HistoryRow["kind"]} kind
 * @param {string} singular
 * @param {string} plural
 */
function createRequestPanel(kind, singular, plural) {
  const [rateTile, latencyTile] = [createTile(`${plural} / s`), createTile(`${singular} p99`)];
  const [latencyChart, rateChart] = [new Chart(), new Chart()];

  /** @param {HistoryRow[]} history */
  function showHistory(history) {
    const rows = history.filter((row) => row.kind === kind);
    const positions = rows.map((row) => Date.parse(row.start_time));
    /** @param {number} index */
    const getLabel = (index) => formatTimeOfDay(positions[index] ?? 0);
    /** @param {"success_count" | "refusal_count" | "failure_count"} column */
    const listRates = (column) => rows.map((row) => (1000 * row[column]) / INTERVAL_MS);
    rateTile.value.textContent = formatCount(listRates("success_count").at(-1) ?? null);
    latencyTile.value.textContent = formatDuration(rows.at(-1)?.p99_ms ?? null);
    latencyChart.setData({
      positions,
      getLabel,
      formatValue: formatDuration,
      isLogarithmic: true,
      series: [
        { name: "p99", color: "series-0", values: rows.map((row) => row.p99_ms) },
        { name: "p50", color: "series-1", values: rows.map((row) => row.p50_ms) },
      ],
    });
    rateChart.setData({
      positions,
      getLabel,
      formatValue: formatCount,
      series: [
        { name: "succeeded", color: "series-0", values: listRates("success_count") },
        {
          name: "refused",
          color: "warning",
          values: listRates("refusal_count").map((rate) => rate || null),
        },
        {
          name: "failed",
          color: "critical",
          values: listRates("failure_count").map((rate) => rate || null),
        },
      ],
    });
  }

  return {
    tiles: [rateTile.element, latencyTile.element],
    latencyCard: createCard(`${singular} latency`, latencyChart.element),
    rateCard: createCard(`${plural} per second`, rateChart.element),
    showHistory,
  };
}

/**
 * Returns history with the newer intervals. The last ones are read again, because a node may have
 * completed them late.
 *
 * @param {HistoryRow[]} history
 */
async function extendHistory(history) {
  const lastTime = history.at(-1)?.start_time;
  const startMs = lastTime ? Date.parse(lastTime) - RECENT_INTERVAL_COUNT * INTERVAL_MS : 0;
  const newRows = await readSystemTable("request_history", { start_ms: String(startMs) });
  return [...history.filter((row) => Date.parse(row.start_time) < startMs), ...newRows].filter(
    (row) => {
      const ageMs = computeAgeMs(row.start_time);
      // Not every node has reported an interval that has only just ended.
      return ageMs > INTERVAL_MS + 500 && ageMs < HISTORY_MS + INTERVAL_MS;
    },
  );
}

/**
 * @param {NodeRow} node
 * @param {Problem[]} problems
 * @param {boolean} isCompact
 */
function renderNode(node, problems, isCompact) {
  const problem = problems.find((each) => each.subject === node.node);
  const level = problem?.level ?? (node.state === "ready" ? "good" : "unknown");
  const details = `${problem?.label ?? node.state} · p99 ${formatDuration(node.statement_p99_ms)}`;
  const title = `${node.node}: ${details}`;
  return createElement(
    "a",
    { href: createLink("nodes", node.node), className: `node ${level}`, title, ariaLabel: title },
    ...(isCompact ? [] : [createElement("b", {}, node.node), details]),
  );
}

/** @returns {Page} */
export function createOverviewPage() {
  const health = new HealthSummary();
  const panels = [
    createRequestPanel("query", "Query", "Queries"),
    createRequestPanel("commit", "Commit", "Commits"),
  ];
  const [tableTile, versionTile] = [createTile("Tables"), createTile("Version")];
  const nodeMap = createBlock("node-map");
  /** @type {HistoryRow[]} */
  let history = [];

  return {
    element: createBlock(
      "stack",
      health.element,
      createBlock(
        "tiles",
        ...panels.flatMap((panel) => panel.tiles),
        tableTile.element,
        versionTile.element,
      ),
      createBlock(
        "pair",
        ...panels.map((panel) => panel.latencyCard),
        ...panels.map((panel) => panel.rateCard),
      ),
      createCard("Nodes", nodeMap),
    ),
    refreshers: [
      health.addSource("nodes", async () => {
        const nodes = await readSystemTable("nodes");
        const problems = findNodeProblems(nodes);
        nodeMap.replaceChildren(
          ...nodes.map((node) => renderNode(node, problems, nodes.length > 24)),
        );
        versionTile.value.textContent = Math.max(
          ...nodes.map((node) => node.version ?? 0),
        ).toLocaleString("en");
        return problems;
      }),
      health.addSource("tables", async () => {
        const tables = await readSystemTable("table_storage", { sizes: "false" });
        tableTile.value.textContent = tables.length.toLocaleString("en");
        return findTableProblems(tables);
      }),
      health.addSource("statements", async () =>
        findStatementProblems(await listRunningStatements()),
      ),
      health.addSource("requests", async () => {
        history = await extendHistory(history);
        for (const panel of panels) panel.showHistory(history);
        return findRequestProblems(history.slice(-panels.length * RECENT_INTERVAL_COUNT));
      }),
    ],
  };
}
