package dev.lockstep.format;

/**
 * Stored state that a node must understand before it uses the warehouse. To add one, take the next
 * bit, and return the constant from {@link dev.lockstep.format.change.Change#getRequiredFeatures}
 * of each change that stores that state. A released bit is never reused.
 */
public enum Feature {
  /** Schemas have rollups, and file entries reference their partial aggregates. */
  MATERIALIZED_VIEWS(0),

  /** Relation trees hold row policies. */
  ROW_POLICIES(1),

  /** Table manifests have groups of entries, and all nodes have compact references. */
  ENTRY_GROUPS(2),

  /** Schemas have a LATEST BY column, under which entries can be conditional. */
  LATEST_BY(3),

  /** Schemas have a TTL. */
  TTL(4),

  /** Relation trees hold stream positions. */
  STREAM_POSITIONS(5),
  /** Views have signatures. */
  VIEW_SIGNATURES(6),

  /** Data files have deletion vectors. */
  DELETION_VECTORS(7),

  /** Tables share the file index of another, and the head holds its version. */
  SHARED_INDEXES(8),

  /** Small files are column batches. */
  COLUMN_BATCHES(9),

  /** Schemas have structs, lists or maps. */
  NESTED_COLUMNS(10),

  /** Root manifests have branches and reverts. */
  BRANCHES(12),

  /** Rollups have archives, into which an expiry must move its rows. */
  VIEW_ARCHIVES(14);

  private final int bitIndex;

  Feature(int bitIndex) {
    this.bitIndex = bitIndex;
  }

  long getMask() {
    return 1L << bitIndex;
  }
}
