/** @import { QueryResult, RunningStatement, SystemTables } from "./rows.d.ts" */

const TOKEN_KEY = "lockstep-token";
const TIMEOUT_MS = 20_000;

/** The node's clock minus the browser's, so that a wrong local clock ages no table. */
let clockOffsetMs = 0;

export class ApiError extends Error {
  /**
   * @param {number} status
   * @param {string} message
   */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

export function hasToken() {
  return sessionStorage.getItem(TOKEN_KEY) !== null;
}

/** @param {string} token */
export function storeToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
}

export function forgetToken() {
  sessionStorage.removeItem(TOKEN_KEY);
}

/** Returns the node's time. */
export function readClockMs() {
  return Date.now() + clockOffsetMs;
}

/** @param {string} time */
export function computeAgeMs(time) {
  return Math.max(0, readClockMs() - Date.parse(time));
}

/**
 * Keeps the digits of an integer that a double cannot hold.
 *
 * @param {string} _key
 * @param {unknown} value
 * @param {{ source: string }} [context]
 */
function reviveExactly(_key, value, context) {
  return Number.isInteger(value) && !Number.isSafeInteger(value)
    ? (context?.source ?? `about ${value}`)
    : value;
}

/**
 * Returns the text of a successful response.
 *
 * @param {string} path
 * @param {RequestInit} options
 */
export async function sendRequest(path, options = {}) {
  const response = await fetch(path, {
    cache: "no-store",
    headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` },
    signal: AbortSignal.timeout(TIMEOUT_MS),
    ...options,
  });
  if (response.ok) return response.text();
  // A load balancer's own errors are not JSON.
  const body = await response.json().catch(() => null);
  throw new ApiError(response.status, body?.error?.message ?? `HTTP status ${response.status}`);
}

/**
 * @template {keyof SystemTables} Name
 * @param {Name} name
 * @param {Record<string, string>} parameters
 * @returns {Promise<SystemTables[Name][]>}
 */
export async function readSystemTable(name, parameters = {}) {
  /** @type {{ time: string, columns: string[], rows: unknown[][] }} */
  const body = JSON.parse(
    await sendRequest(`/v1/system/${name}?${new URLSearchParams(parameters)}`),
  );
  clockOffsetMs = Date.parse(body.time) - Date.now();
  return body.rows.map((row) => {
    /** @type {unknown} */
    const named = Object.fromEntries(body.columns.map((column, index) => [column, row[index]]));
    return /** @type {SystemTables[Name]} */ (named);
  });
}

/** @returns {Promise<RunningStatement[]>} */
export async function listRunningStatements() {
  return JSON.parse(await sendRequest("/v1/queries")).queries;
}

/** @param {string} id */
export async function cancelStatement(id) {
  await sendRequest(`/v1/queries/${encodeURIComponent(id)}`, { method: "DELETE" });
}

/**
 * @param {string} sql
 * @param {AbortSignal | null} signal closes the connection, which cancels the statement
 * @returns {Promise<QueryResult & { version: number }>}
 */
export async function runQuery(sql, signal) {
  const text = await sendRequest("/v1/query", {
    method: "POST",
    body: JSON.stringify({ sql }),
    signal,
  });
  const body = JSON.parse(text, reviveExactly);
  return { ...body.results[0], version: body.version };
}
