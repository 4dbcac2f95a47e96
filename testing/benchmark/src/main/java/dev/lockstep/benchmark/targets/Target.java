package dev.lockstep.benchmark.targets;

import dev.lockstep.benchmark.data.Commit;
import dev.lockstep.benchmark.data.Dataset;
import dev.lockstep.benchmark.data.ResultTable;
import dev.lockstep.benchmark.data.Statement;
import java.util.List;
import java.util.Map;

/**
 * A system that runs the workload. Implementations are blocking and thread-safe. Versions need to
 * be ordered only within one dataset.
 */
public interface Target extends AutoCloseable {
  /** Stands for the node of a target that has only one, and excludes no node. */
  int ANY_NODE = -1;

  /**
   * The results of a page of statements.
   *
   * @param fileCount the files that remained after pruning, over all statements
   * @param fetchedBytes the bytes of data files that were not cached; zero if the target does not
   *     say
   * @param executors the executor of each statement for which the target names one
   * @param fallbackReasons why statements did not run in the Java executor
   */
  record QueryResult(
      long version,
      List<ResultTable> results,
      long fileCount,
      long fetchedBytes,
      List<String> executors,
      List<String> fallbackReasons,
      Map<String, Double> millisByStage) {
    /** Creates a result without statistics. */
    public QueryResult(long version, List<ResultTable> results) {
      this(version, results, 0, 0, List.of(), List.of(), Map.of());
    }
  }

  String getName();

  /** Returns whether every query goes through a {@link TimedSocket}. */
  default boolean usesTimedSockets() {
    return false;
  }

  /** Returns whether the target has row policies and materialized views. */
  default boolean hasRowPolicies() {
    return false;
  }

  void createDataset(Dataset dataset);

  /** Does what an operator would do after a bulk load. */
  default void finishPreload() {}

  /** Commits, and retries with the same key while the outcome is unknown. */
  CommitOutcome commit(Commit commit);

  /** Reads the latest version, if possible not on {@code excludedNode}. Throws if it fails. */
  QueryResult query(Dataset dataset, List<Statement> statements, int excludedNode);

  /** Like {@link #query}, but throws {@code OVERLOADED} instead of retrying a refusal. */
  default QueryResult queryUnlessOverloaded(Dataset dataset, List<Statement> statements) {
    return query(dataset, statements, ANY_NODE);
  }

  /** Returns the sources of the target's own counters. */
  default List<Probe> listProbes() {
    return List.of();
  }

  @Override
  void close();
}
