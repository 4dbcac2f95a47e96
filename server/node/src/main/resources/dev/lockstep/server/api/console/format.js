export const MISSING = "–";

const COMPACT = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const SIGNIFICANT = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });
const BYTE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];

/** @param {number | null} value */
export function formatCount(value) {
  return value === null ? MISSING : COMPACT.format(value);
}

/** @param {number | null} byteCount */
export function formatBytes(byteCount) {
  if (byteCount === null) return MISSING;
  const exponent = Math.floor(Math.log2(Math.max(1, byteCount)) / 10);
  return `${SIGNIFICANT.format(byteCount / 1024 ** exponent)} ${BYTE_UNITS[exponent]}`;
}

/** @param {number | null} millis */
export function formatDuration(millis) {
  if (millis === null) return MISSING;
  if (millis < 1000) return `${SIGNIFICANT.format(millis)} ms`;
  if (millis < 120_000) return `${SIGNIFICANT.format(millis / 1000)} s`;
  if (millis < 7_200_000) return `${Math.round(millis / 60_000)} min`;
  if (millis < 172_800_000) return `${Math.round(millis / 3_600_000)} h`;
  return `${Math.round(millis / 86_400_000)} days`;
}

/** @param {number} millis */
export function formatAge(millis) {
  return millis < 1000 ? "just now" : `${formatDuration(Math.floor(millis / 1000) * 1000)} ago`;
}

/** @param {string | number} time */
export function formatTimeOfDay(time) {
  return new Date(time).toLocaleTimeString("en-GB");
}

/**
 * @param {number} count
 * @param {string} noun
 */
export function formatQuantity(count, noun) {
  return `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;
}

/** @param {{ table_schema: string, table_name: string }} row */
export function formatTableName(row) {
  return `${row.table_schema}.${row.table_name}`;
}

/** @param {string} identifier */
export function quoteIdentifier(identifier) {
  return `"${identifier.replaceAll('"', '""')}"`;
}
