package dev.lockstep.benchmark.targets;

import dev.lockstep.benchmark.data.Commit;
import dev.lockstep.benchmark.data.Dataset;
import dev.lockstep.benchmark.data.ResultTable;
import dev.lockstep.benchmark.data.Statement;
import java.util.List;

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
   * @param cacheHitCount the statements that were answered from a result cache
   * @param fetchedBytes the bytes of data files that were not cached; zero if the target does not
   *     say
   */
  record QueryResult(
      long version,
      List<ResultTable> results,
      long fileCount,
      int cacheHitCount,
      long fetchedBytes) {}

  String getName();

  void createDataset(Dataset dataset);

  /** Commits, and retries with the same key while the outcome is unknown. */
  CommitOutcome commit(Commit commit);

  /** Reads the latest version, if possible not on {@code excludedNode}. Throws if it fails. */
  QueryResult query(Dataset dataset, List<Statement> statements, int excludedNode);

  /** Returns the sources of the target's own counters. */
  default List<Probe> listProbes() {
    return List.of();
  }

  @Override
  void close();
}
