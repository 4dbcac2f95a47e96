package dev.lockstep.format.table;

/** The format of the bytes of a {@link DataFile}. */
public enum FileEncoding {
  PARQUET,
  /**
   * A column batch, which only nodes read. It is always in a pack and holds rows, never an equality
   * delete. See journal/column-batches.md.
   */
  BATCH
}
