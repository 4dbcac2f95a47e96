package dev.lockstep.cluster.membership;

/** Work that other nodes may assign to a node. Any node answers the requests that it receives. */
public enum Duty {
  /** Owns datasets: receives their forwarded queries and their change feed. */
  QUERY,
  /** Is offered to clients as a destination for commits. */
  INGEST,
  /** May become the sequencer. */
  SEQUENCER,
  /** Runs compaction, checkpoints and cleanup. */
  MAINTENANCE
}
