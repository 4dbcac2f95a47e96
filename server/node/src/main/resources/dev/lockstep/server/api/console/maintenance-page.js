/** @import { Column } from "./grid.js" */
/** @import { JobRow, Page } from "./rows.d.ts" */
import { readSystemTable } from "./api.js";
import { createCard } from "./dom.js";
import { formatBytes, formatCount, formatDuration, formatTableName } from "./format.js";
import { defineNumberColumn, Grid } from "./grid.js";

/** @type {Column<JobRow>[]} */
const COLUMNS = [
  { title: "Table", getValue: formatTableName },
  { title: "Job", getValue: (job) => job.kind },
  { title: "Node", getValue: (job) => job.node },
  defineNumberColumn("Elapsed", (job) => job.elapsed_ms, formatDuration),
  defineNumberColumn("Input files", (job) => job.input_file_count, formatCount),
  defineNumberColumn("Input size", (job) => job.input_bytes, formatBytes),
];

/**
 * @param {string} filterText
 * @returns {Page}
 */
export function createMaintenancePage(filterText) {
  const grid = new Grid(COLUMNS, { emptyText: "No maintenance job is running.", filterText });

  async function refreshJobs() {
    const jobs = await readSystemTable("maintenance_jobs");
    grid.setRows(jobs.sort((left, right) => right.elapsed_ms - left.elapsed_ms));
  }

  return { element: createCard("Running jobs", grid.element), refreshers: [refreshJobs] };
}
