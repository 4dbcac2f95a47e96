package dev.lockstep.cli.client;

/** How a command prints rows. */
enum OutputFormat {
  /** Aligned columns, for people. */
  TABLE,
  /** RFC 4180 with a header. NULL is an unquoted empty field, as in CSV input. */
  CSV,
  /** One array of objects, with values as in the HTTP API. */
  JSON
}
