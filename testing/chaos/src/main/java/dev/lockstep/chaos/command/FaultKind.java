package dev.lockstep.chaos.command;

import java.util.Locale;

/** The faults that {@link FaultInjector} can inject. */
enum FaultKind {
  NODE_KILL,
  NODE_PAUSE,
  /** The process is stopped for nine tenths of the time. */
  NODE_SLOW,
  NODE_OLD_DISK,
  NODE_EMPTY_DISK,
  NODE_PARTITION,
  /** SIGTERM while a query runs. */
  NODE_DRAIN,
  NODE_WRONG_SECRET,
  /** The wall clock of each node in turn is days ahead. */
  NODE_CLOCK_AHEAD,
  /** A node that gains keys is paused, and at the next change of the split points one is killed. */
  SHARD_SPLIT,
  CACHE_DISK_FULL,
  CACHE_CORRUPT,
  CACHE_TRUNCATE,
  DUCKDB_CRASH,
  DUCKDB_MEMORY,
  DUCKDB_SPILL,
  DUCKDB_KILL,
  /** Concurrent queries that would each fill the heap of a node. */
  QUERY_HEAP,
  UPLOAD_TEXT,
  UPLOAD_WIDE_PARQUET,
  /** Reads whose results or expanded SQL would fill the heap of a node. */
  EXPANDING_READS,
  LONG_VIEWS,
  LONG_DELETE_LISTS,
  MANY_PREPARED_STATEMENTS,
  CONNECTION_RESETS,
  PAUSED_READERS,
  QUERY_DISCONNECT,
  QUERY_CANCEL,
  QUERY_TIMEOUT,
  TOKEN_REVOCATION,
  MANY_TOKENS,

  COMPACTION_LARGE_STRINGS,
  COMPACTION_MANY_FILES,
  COMPACTION_MISSING_FILE,
  COMPACTOR_WITHOUT_STORE,
  SEQUENCER_KILL,
  SEQUENCER_DRAIN,
  SEQUENCER_PAUSE,
  SEQUENCER_SLOW,
  SEQUENCER_PARTITION,
  SEQUENCER_ONE_WAY,
  /** The sequencer loses all processes of one role, and keeps the others. */
  SEQUENCER_PARTIAL,
  /** No node reaches the sequencer, which has a single standby. */
  SEQUENCER_UNREACHABLE,
  /** Writers die together with the sequencer that would resolve their intents. */
  TWO_NODE_KILL,
  CATALOG_LEADER_KILL,
  CATALOG_LEADER_PAUSE,
  CATALOG_LEADER_SLOW,
  /** A majority of the members is frozen. */
  CATALOG_OUTAGE,
  /** A member is removed, and added again with an empty disk. */
  CATALOG_MEMBER_CHANGE,
  /** The leader loses its followers while nodes still reach it, so it can serve stale reads. */
  CATALOG_PARTITION,
  CATALOG_ONE_WAY,
  CATALOG_OLD_DISK,
  CATALOG_EMPTY_DISK,
  /** Each member's disk is full for a moment, and then all processes restart. */
  CATALOG_DISK_FULL,
  /** All processes restart, and one member has lost the end of an older log. */
  CATALOG_DAMAGED_LOG,
  /** All catalog disks are lost under load, and {@code catalog restore} replaces them. */
  CATALOG_RESTORE,
  WITNESS_KILL,
  WITNESS_PAUSE,
  /** The sequencer and the other nodes have only one witness in common. */
  WITNESS_PARTITION,
  /** Every witness loses its memory while the nodes keep running. */
  EVERY_WITNESS_KILL,
  STORE_KILL,
  STORE_PAUSE,
  STORE_SLOW,
  /** All members are frozen. */
  STORE_OUTAGE,
  /** A fourth member is added, and removed again. */
  STORE_MEMBER_CHANGE,
  STORE_PARTITION,
  STORE_ONE_WAY,
  STORE_OLD_DISK,
  STORE_EMPTY_DISK,
  STORE_503_BURST,
  STORE_EXPIRED_TOKEN,
  /** A node starts while the store refuses every request. */
  STORE_OUTAGE_AT_START,
  /** A node, a catalog member and a store member die, and no peer gets a reset. */
  ZONE_LOSS,
  /** The sequencer, the catalog leader and a store member die at once. */
  EVERY_ROLE_KILL;

  boolean needsNamespaces() {
    return switch (this) {
      case NODE_PARTITION,
          NODE_CLOCK_AHEAD,
          CACHE_DISK_FULL,
          SEQUENCER_PARTITION,
          SEQUENCER_ONE_WAY,
          SEQUENCER_PARTIAL,
          SEQUENCER_UNREACHABLE,
          COMPACTOR_WITHOUT_STORE,
          CATALOG_PARTITION,
          CATALOG_ONE_WAY,
          WITNESS_PARTITION,
          ZONE_LOSS,
          STORE_PARTITION,
          STORE_ONE_WAY ->
          true;
      default -> false;
    };
  }

  /** Returns the name in options and reports. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
