package dev.lockstep.benchmark.workload;

/** A query, and the name of the class or shape under which its latency is reported. */
public record NamedQuery(String name, Query query, Group group) {
  /** The latency target that applies to a query. */
  public enum Group {
    QUERY,
    /** Has a stricter target, and also counts as {@link #QUERY}. */
    PANEL,
    /** Reported apart from {@link #QUERY}. */
    WHOLE_DATASET
  }

  public NamedQuery(String name, Query query) {
    this(name, query, Group.QUERY);
  }
}
