package dev.lockstep.parquet.write;

/** What the encodings of a file are chosen for. See journal/ingest-cost.md. */
public enum EncodingProfile {
  /** Dictionaries, zstd and statistics, which every Parquet reader supports. */
  PORTABLE,
  /**
   * The least CPU time, for a file that compaction soon replaces: delta encoding, zstd only for
   * long binary columns, and no statistics. Spark's Iceberg reader may not support it.
   */
  FAST
}
