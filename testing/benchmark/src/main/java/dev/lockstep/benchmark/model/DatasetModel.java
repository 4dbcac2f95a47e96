package dev.lockstep.benchmark.model;

import dev.lockstep.benchmark.data.Commit;
import dev.lockstep.benchmark.data.Scope;
import dev.lockstep.benchmark.data.TableSpec;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** The expected content of one dataset after a serial history of commits. Not thread-safe. */
public interface DatasetModel {
  /** Returns the non-empty cells in {@code scope}, whose bounds must be bucket boundaries. */
  List<Cell> listCells(TableSpec table, Scope scope);

  /** Returns the totals of {@code scope} by the start of each non-empty interval. */
  SortedMap<Long, Totals> sumByInterval(TableSpec table, Scope scope, long intervalMicros);

  /** Returns the number of rows in {@code scope}, or in the whole table if it is null. */
  long countRows(TableSpec table, @Nullable Scope scope);

  void applyCommit(Commit commit, long version);

  /** Describes a change after the base of {@code commit} to its keys or predicates, if any. */
  Optional<String> findConflict(Commit commit);
}
