package dev.lockstep.chaos.check;

/** The guarantees that a history can violate. */
public enum Promise {
  /** P1: a commit that had an outcome still has it. */
  DURABILITY,
  /** P2, P3: every result equals the serial execution of all commits up to the page's version. */
  SNAPSHOT_CONTENTS,
  /** A materialized view equals its query at the page's version. */
  VIEW_CONTENTS,
  /** A tenant reads exactly the rows that its policy allows at the page's version. */
  ROW_POLICY,
  /** A TTL removes exactly the overdue rows, for good, from a table and its view. */
  ROW_EXPIRY,
  /** Racing consumers load each record once, and the position matches the rows. */
  STREAM_POSITION,
  /** A clone keeps the rows that its source had at the cloned version. */
  CLONE_CONTENTS,

  /** A branch is isolated until it is published, and neither that nor a revert loses a row. */
  BRANCH_CONTENTS,
  /** P3: an exact version, pin or tag reads the version that it names. */
  SELECTED_VERSION,
  /** P4: a timestamp selects the same version in every request. */
  TIMESTAMP_ORDER,
  /** P4: reads and commits are ordered after every version acknowledged before them. */
  FRESHNESS,
  /** P4: a stale read is no older than it reports, and than its request allows. */
  STALENESS_BOUND,
  /** P5: a dead writer's intent is resolved within 30 s, and cannot commit once discarded. */
  INTENT_RECOVERY,
  /** P6: a key has one outcome, and a version has one key. */
  SINGLE_OUTCOME,
  /** P7: a commit whose dependencies changed after its base is refused. */
  CONFLICT_REFUSAL,
  /** No other commit is refused. */
  NO_FALSE_CONFLICT,
  /** P8: a version stays readable for the retention period after its use, and while tagged. */
  RETENTION,
  /** A valid request fails only with an error that is documented for its situation. */
  DOCUMENTED_ERRORS,
  /** A harmful statement, table or configuration has its documented outcome. */
  FAULT_CONTAINMENT,
  /** No process exits by itself, and the final state passes {@code verify}. */
  CLUSTER_HEALTH,
  /** The history is complete enough to be judged. */
  COMPLETE_HISTORY
}
