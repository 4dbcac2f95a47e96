package dev.lockstep.benchmark.targets;

/** How queries reach Lockstep. Commits always use HTTP and JSON. */
public enum QueryProtocol {
  JSON,
  /** One request per statement. The later statements of a page name the version of the first. */
  ARROW,
  /** JDBC, on the port after each node's HTTP port. */
  POSTGRESQL
}
