package dev.lockstep.executor.operator.fragment;

import dev.lockstep.scan.Scan;
import dev.lockstep.scan.ScanRequest;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** Divides the files of a scan among nodes, for the statement that one execution runs. */
public interface FragmentRunner {
  /** Ends a statement whose version is only a guess, so that it runs again once that is checked. */
  String UNCONFIRMED_VERSION = "fragments of an unconfirmed version";

  /**
   * What each fragment computes.
   *
   * @param nodeIndex the position of the aggregation in {@link FragmentPlans#listNodes}
   * @param tableIndex the scan whose files are divided
   * @param maxResultBytes bounds the encoded groups of all fragments together
   */
  record Task(int nodeIndex, int tableIndex, long maxResultBytes) {}

  /** Returns the rows that justify one fragment. */
  long getRowsPerFragment();

  /**
   * Returns the groups of each fragment in a fixed order, in the form of {@link FragmentCodec}, or
   * empty if the files of {@code request} are too few.
   *
   * @param repeatedRowCount the rows of other tables, which each fragment reads in full
   * @param localRunner computes one fragment here, given the scanner of its files
   * @throws UnsupportedPlanException if a fragment needs DuckDB, or its groups are too many
   */
  Optional<List<byte[]>> runFragments(
      Task task,
      ScanRequest request,
      LongSupplier repeatedRowCount,
      Function<Function<ScanRequest, Scan>, byte[]> localRunner);
}
