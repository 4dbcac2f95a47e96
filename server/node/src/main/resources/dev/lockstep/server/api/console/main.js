/** @import { Page } from "./rows.d.ts" */
import { ApiError, forgetToken, hasToken, sendRequest, storeToken } from "./api.js";
import { createCommitsPage } from "./commits-page.js";
import { createDatasetsPage } from "./datasets-page.js";
import { createBlock, createElement, describeError } from "./dom.js";
import { createMaintenancePage } from "./maintenance-page.js";
import { createNodesPage } from "./nodes-page.js";
import { createOverviewPage } from "./overview-page.js";
import { createSqlPage } from "./sql-page.js";
import { createStatementsPage } from "./statements-page.js";
import { createTablesPage } from "./tables-page.js";

const REFRESH_INTERVAL_MS = 5000;

/** @typedef {{ title: string, createPage: (parameters: URLSearchParams) => Page }} Route */

/** Stops the refreshers of the current page. */
let pageLifetime = new AbortController();

/**
 * Returns the pages that the token can use, the default first. The node enforces the rights.
 *
 * @param {boolean} isTenant
 * @returns {Route[]}
 */
function listRoutes(isTenant) {
  /**
   * @param {string} title
   * @param {(filterText: string, isTenant: boolean) => Page} createPage
   * @returns {Route}
   */
  const defineRoute = (title, createPage) => ({
    title,
    createPage: (parameters) => createPage(parameters.get("filter") ?? "", isTenant),
  });
  /** @type {Route} */
  const editor = { title: "SQL", createPage: (parameters) => createSqlPage(parameters.get("sql")) };
  const statements = defineRoute("Statements", createStatementsPage);
  if (isTenant) return [editor, statements];
  return [
    defineRoute("Overview", createOverviewPage),
    defineRoute("Nodes", createNodesPage),
    defineRoute("Tables", createTablesPage),
    defineRoute("Datasets", createDatasetsPage),
    statements,
    defineRoute("Commits", createCommitsPage),
    defineRoute("Maintenance", createMaintenancePage),
    editor,
  ];
}

function createLogo() {
  return createBlock("logo", createElement("img", { src: "/ui/icon.svg", alt: "" }), "Lockstep");
}

/**
 * Runs refresher until the page ends, one call at a time, and not while the tab is hidden.
 *
 * @param {() => Promise<void>} refresher
 * @param {HTMLElement} errorList
 * @param {AbortSignal} signal
 */
async function repeatRefresher(refresher, errorList, signal) {
  const errorLine = createElement("p", { className: "error", role: "alert" });
  for (let isFirst = true; !signal.aborted; isFirst = false) {
    try {
      if (isFirst || !document.hidden) {
        await refresher();
        errorLine.remove();
      }
    } catch (error) {
      if (error instanceof ApiError && error.status === 401 && !signal.aborted) {
        showSignIn(error.message);
      }
      errorLine.textContent = `Part of this page is out of date: ${describeError(error)}`;
      errorList.append(errorLine);
    }
    await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MS));
  }
}

function signOut() {
  sessionStorage.clear();
  location.assign("/ui");
}

/** @param {Route[]} routes */
function showPage(routes) {
  const [name, query] = location.hash.slice(1).split("?");
  const route = routes.find(({ title }) => title.toLowerCase() === name) ?? routes[0];
  if (!route) return;
  const links = routes.map(({ title }) =>
    createElement(
      "a",
      { href: `#${title.toLowerCase()}`, ariaCurrent: title === route.title ? "page" : null },
      title,
    ),
  );
  const page = route.createPage(new URLSearchParams(query));
  const errorList = createBlock("errors");
  document.title = `${route.title} · Lockstep`;
  document.body.replaceChildren(
    createElement(
      "header",
      {},
      createLogo(),
      createElement("nav", {}, ...links),
      createElement("button", { onclick: signOut }, "Sign out"),
    ),
    createElement("main", {}, errorList, page.element),
  );
  pageLifetime.abort();
  pageLifetime = new AbortController();
  for (const refresher of page.refreshers)
    repeatRefresher(refresher, errorList, pageLifetime.signal);
}

async function startSession() {
  let isTenant = false;
  try {
    await sendRequest("/v1/nodes");
  } catch (error) {
    const status = error instanceof ApiError ? error.status : 0;
    // An overloaded node has not checked the token; the pages' requests will.
    if (status !== 403 && status !== 429) {
      showSignIn(describeError(error));
      return;
    }
    isTenant = status === 403;
  }
  const routes = listRoutes(isTenant);
  window.onhashchange = () => showPage(routes);
  showPage(routes);
}

/** @param {string} errorText */
function showSignIn(errorText) {
  forgetToken();
  pageLifetime.abort();
  window.onhashchange = null;
  const input = createElement("input", { type: "password", required: true, autocomplete: "off" });
  const form = createElement(
    "form",
    { className: "card sign-in" },
    createLogo(),
    createElement("label", {}, "Token", input),
    createElement("p", { className: "error", role: "alert", hidden: errorText === "" }, errorText),
    createElement("button", { className: "primary" }, "Sign in"),
    createElement(
      "p",
      { className: "label" },
      "For a local cluster, ",
      createElement("code", {}, "lockstep cluster env --dir D"),
      " prints the admin token. This tab keeps the token until it is closed.",
    ),
  );
  form.onsubmit = (event) => {
    event.preventDefault();
    storeToken(input.value.trim());
    startSession();
  };
  document.body.replaceChildren(form);
  input.focus();
}

if (hasToken()) startSession();
else showSignIn("");
