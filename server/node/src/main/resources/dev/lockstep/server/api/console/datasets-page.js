/** @import { Column } from "./grid.js" */
/** @import { Page, ShardRow } from "./rows.d.ts" */
import { readSystemTable } from "./api.js";
import { createBadge, createBlock, createCard, createElement } from "./dom.js";
import { formatCount } from "./format.js";
import { defineNumberColumn, Grid } from "./grid.js";
import { createLink } from "./health.js";

/** @typedef {ShardRow & { replicas: ShardRow[] }} Shard */

/** @param {ShardRow} replica */
function renderReplica({ node, state }) {
  const badge =
    state === "serving" ? createBadge(node, "accent") : createBadge(`${node}: ${state}`, "unknown");
  return createElement("a", { href: createLink("nodes", node) }, badge);
}

/** @param {ShardRow} shard */
function describeRange({ key_column, start_key, end_key }) {
  if (start_key === null && end_key === null) return "all";
  return `${start_key === null ? "" : `${start_key} ≤ `}${key_column}${end_key === null ? "" : ` < ${end_key}`}`;
}

/** @type {Column<Shard>[]} */
const COLUMNS = [
  {
    title: "Dataset",
    getValue: (shard) => shard.dataset,
    render: ({ dataset }) =>
      createElement("a", { href: createLink("tables", `${dataset}.`) }, dataset),
  },
  { title: "Keys", getValue: describeRange },
  defineNumberColumn(
    "Query cores of the dataset",
    (shard) => shard.dataset_query_cores,
    formatCount,
  ),
  {
    title: "Served by",
    className: "wide",
    getValue: (shard) => shard.replicas.map((replica) => replica.node).join(" "),
    render: (shard) => createBlock("badges", ...shard.replicas.map(renderReplica)),
  },
];

/**
 * @param {string} filterText
 * @returns {Page}
 */
export function createDatasetsPage(filterText) {
  const grid = new Grid(COLUMNS, { emptyText: "This token can read no dataset.", filterText });

  async function refreshShards() {
    /** @type {Map<string, Shard>} */
    const shardsByKey = new Map();
    for (const replica of await readSystemTable("shards")) {
      const key = JSON.stringify([replica.dataset, replica.start_key, replica.end_key]);
      const shard = shardsByKey.get(key) ?? { ...replica, replicas: [] };
      shard.replicas.push(replica);
      shardsByKey.set(key, shard);
    }
    grid.setRows(
      [...shardsByKey.values()].sort(
        (left, right) => right.dataset_query_cores - left.dataset_query_cores,
      ),
    );
  }

  return {
    element: createCard("Where datasets are served", grid.element),
    refreshers: [refreshShards],
  };
}
