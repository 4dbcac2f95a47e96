package dev.lockstep.parquet.write;

/** What the encodings of a file are chosen for. See journal/ingest-cost.md. */
public enum EncodingProfile {
  /** Dictionaries, zstd and statistics, which every Parquet reader supports. */
  PORTABLE,

  /**
   * For a file that compaction will merge again: like {@link #PORTABLE}, but integers without a
   * dictionary are delta-encoded instead of compressed. An Iceberg export rewrites such a file,
   * because Spark reads that encoding only since Iceberg 1.10. See journal/row-cost.md.
   */
  INTERMEDIATE,
  /**
   * The least CPU time, for a file that compaction soon replaces: delta encoding, zstd only for
   * long binary columns, and no statistics. Spark's Iceberg reader may not support it.
   */
  FAST
}
