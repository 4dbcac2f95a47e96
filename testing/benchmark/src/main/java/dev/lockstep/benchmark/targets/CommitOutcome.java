package dev.lockstep.benchmark.targets;

/** What a writer knows after it has stopped retrying a commit. */
public sealed interface CommitOutcome {
  /** The commit was acknowledged by {@code node}. */
  record Committed(long version, int node) implements CommitOutcome {}

  /** The commit was refused because of a change after its base. */
  record Conflict() implements CommitOutcome {}

  /** The commit certainly had no effect. */
  record Failed(String reason) implements CommitOutcome {}

  /** The commit may have taken effect. */
  record Unknown(String reason) implements CommitOutcome {}
}
