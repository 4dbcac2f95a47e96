/** @import { Page, QueryResult } from "./rows.d.ts" */
import { runQuery } from "./api.js";
import { createBlock, createCard, createElement, describeError } from "./dom.js";
import { formatDuration, formatQuantity, quoteIdentifier } from "./format.js";
import { renderChart, renderTable } from "./result-view.js";

const DRAFT_KEY = "lockstep-sql";
const LIST_TABLES = "SELECT table_schema, table_name FROM information_schema.tables ORDER BY 1, 2";

/**
 * Returns a link that fills the editor. It does not run the statement, since anyone can send one.
 *
 * @param {string} sql
 */
export function createEditorLink(sql) {
  return `#sql?${new URLSearchParams({ sql })}`;
}

/** @param {(sql: string) => void} runStatement */
function createTableTree(runStatement) {
  const element = createBlock("tree", "Loading…");
  let isLoaded = false;

  async function loadOnce() {
    if (isLoaded) return;
    /** @type {Map<string, HTMLDetailsElement>} */
    const groupsByDataset = new Map();
    for (const row of (await runQuery(LIST_TABLES, null)).rows) {
      const [dataset, table] = [String(row[0]), String(row[1])];
      const group =
        groupsByDataset.get(dataset) ??
        createElement("details", {}, createElement("summary", {}, dataset));
      const sql = `SELECT * FROM ${quoteIdentifier(dataset)}.${quoteIdentifier(table)} LIMIT 100`;
      group.append(
        createElement("button", { title: table, onclick: () => runStatement(sql) }, table),
      );
      groupsByDataset.set(dataset, group);
    }
    for (const group of groupsByDataset.values()) group.open = groupsByDataset.size === 1;
    element.replaceChildren(
      ...(groupsByDataset.size > 0 ? groupsByDataset.values() : ["This token can read no table."]),
    );
    isLoaded = true;
  }

  return { element, loadOnce };
}

class SqlEditor {
  /** @type {AbortController | null} */
  #running = null;
  /** @type {QueryResult | null} */
  #result = null;
  #showsChart = false;
  #input = createElement("textarea", {
    ariaLabel: "SQL",
    spellcheck: false,
    placeholder:
      "SELECT … FROM dataset.table\n\nThe editor runs one query, or the selected text. It cannot change data.",
  });
  #runButton = createElement(
    "button",
    { className: "primary", onclick: () => this.#toggleRun() },
    "Run",
  );
  #tableButton = createElement("button", { onclick: () => this.#showResult(false) }, "Table");
  #chartButton = createElement("button", { onclick: () => this.#showResult(true) }, "Chart");
  #status = createElement(
    "span",
    { className: "label", role: "status" },
    "Ctrl+Enter runs the query.",
  );
  #output = createBlock("output");

  /** @param {string} sql */
  constructor(sql) {
    this.#input.value = sql;
    this.#input.oninput = () => sessionStorage.setItem(DRAFT_KEY, this.#input.value);
    this.#input.onkeydown = (event) => {
      if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) this.#runSelection();
    };
    const modes = createBlock("segments", this.#tableButton, this.#chartButton);
    const toolbar = createBlock("toolbar", this.#runButton, this.#status, modes);
    this.element = createCard("Query", this.#input, toolbar, this.#output);
    this.#showResult(false);
  }

  /** @param {string} sql */
  runStatement(sql) {
    this.#input.value = sql;
    this.#runSelection();
  }

  #toggleRun() {
    if (this.#running) this.#running.abort();
    else this.#runSelection();
  }

  async #runSelection() {
    const { value, selectionStart, selectionEnd } = this.#input;
    const controller = new AbortController();
    const startMs = performance.now();
    this.#running?.abort();
    this.#running = controller;
    this.#result = null;
    this.#runButton.textContent = "Stop";
    this.#status.textContent = "Running…";
    this.#output.replaceChildren();
    try {
      const result = await runQuery(
        value.slice(selectionStart, selectionEnd).trim() || value,
        controller.signal,
      );
      const rows = formatQuantity(result.rows.length, "row");
      this.#status.textContent = `${rows} in ${formatDuration(performance.now() - startMs)}, at version ${result.version}`;
      this.#result = result;
      this.#showResult(this.#showsChart);
    } catch (error) {
      if (this.#running !== controller) return;
      this.#status.textContent = controller.signal.aborted ? "Stopped." : "Failed.";
      if (!controller.signal.aborted) {
        this.#output.append(
          createElement("pre", { className: "error", role: "alert" }, describeError(error)),
        );
      }
    }
    this.#running = null;
    this.#runButton.textContent = "Run";
  }

  /** @param {boolean} showsChart */
  #showResult(showsChart) {
    this.#showsChart = showsChart;
    this.#tableButton.ariaPressed = String(!showsChart);
    this.#chartButton.ariaPressed = String(showsChart);
    if (this.#result)
      this.#output.replaceChildren((showsChart ? renderChart : renderTable)(this.#result));
  }
}

/**
 * @param {string | null} linkedSql
 * @returns {Page}
 */
export function createSqlPage(linkedSql) {
  const editor = new SqlEditor(linkedSql ?? sessionStorage.getItem(DRAFT_KEY) ?? "");
  const tree = createTableTree((sql) => editor.runStatement(sql));
  return {
    element: createBlock("workbench", createCard("Tables and views", tree.element), editor.element),
    refreshers: [tree.loadOnce],
  };
}
