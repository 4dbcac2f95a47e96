package dev.lockstep.benchmark.targets;

/** How a commit carries its rows. */
public enum CommitFormat {
  /** Inside the JSON request. */
  JSON,
  /** As one Arrow stream for each operation, in a multipart body. */
  ARROW,
  /** As one Parquet file for each operation, in a multipart body. */
  PARQUET
}
