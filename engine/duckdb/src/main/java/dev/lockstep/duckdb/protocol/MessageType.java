package dev.lockstep.duckdb.protocol;

/**
 * The two sides of a connection take turns. The node sends a request. The child then sends any
 * number of {@link #PART} and {@link #PULL} messages, each of which the node answers, and ends the
 * request with {@link #DONE} or {@link #ERROR}.
 */
public enum MessageType {
  /** The first request of a connection, with its {@link InstanceSettings}. */
  OPEN,
  EXECUTE,
  QUERY_ALL,
  QUERY_ROWS,
  QUERY_ARROW,
  COPY,
  DESCRIBE_COLUMNS,
  DESCRIBE_PARAMETERS,
  /** A part of a result, other than the last. */
  PART,
  /** Answers {@link #PART}: the child computes the next part. */
  CONTINUE,
  /** Answers {@link #PART}: the child discards the rest of a result of rows. */
  STOP,
  /** Asks for rows of a row source. */
  PULL,
  /** Answers {@link #PULL}, in the {@link VectorLayout}. */
  CHUNKS,
  /** The result, or its last part. */
  DONE,
  /** DuckDB's error message. */
  ERROR
}
