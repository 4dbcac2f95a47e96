package dev.lockstep.executor.operator.fragment;

import dev.lockstep.executor.operator.group.UsedRollup;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.scan.ScanRequest;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Divides the rows of a scan among nodes, for the statement that one execution runs. */
public interface FragmentRunner {
  /** Ends a statement whose version is only a guess, so that it runs again once that is checked. */
  String UNCONFIRMED_VERSION = "fragments of an unconfirmed version";

  /**
   * What each fragment computes.
   *
   * @param nodeIndex the position of the split node in {@link FragmentPlans#listNodes}
   * @param tableIndex the scan whose rows are divided
   * @param maxResultBytes bounds the encoded results of all fragments together
   */
  record Task(int nodeIndex, int tableIndex, long maxResultBytes) {}

  /**
   * The scan to divide.
   *
   * @param view the materialized view that one node would use for it, if any
   * @param repeatedRowCount the rows of other tables, which each fragment reads in full
   * @param isResident whether this node has all rows in memory, so that no other should get any
   */
  record DividedScan(
      ScanRequest request,
      @Nullable UsedRollup view,
      LongSupplier repeatedRowCount,
      boolean isResident) {}

  /** Returns whether a policy may hide rows of a table. */
  boolean isRestricted(int tableIndex);

  /** Returns whether the rows of {@code filter}, which costs a binding, are in several shards. */
  boolean spansShards(int tableIndex, Supplier<Filter> filter);

  /** Returns whether cached results for periods of the resident rows may answer {@code request}. */
  boolean readsManyResidentRows(int tableIndex, ScanRequest request);

  /** Returns the rows that justify one fragment. */
  long getRowsPerFragment();

  /**
   * Returns the result of each fragment in a fixed order, in the form of {@link FragmentCodec}, or
   * empty if one node should read all rows.
   *
   * @throws UnsupportedPlanException if a fragment needs DuckDB, or its result is too large
   */
  Optional<List<byte[]>> runFragments(Task task, DividedScan scan);
}
