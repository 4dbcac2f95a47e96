package dev.lockstep.executor.aggregate;

import dev.lockstep.scan.vector.Vector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The state of one aggregate call for all groups, which are numbered from 0. */
public interface Accumulator {
  /** Makes room for the groups below {@code groupCount}. */
  void ensureGroups(int groupCount);

  /**
   * Adds each row from {@code start} to before {@code end} to the group {@code groups[row]}.
   *
   * @param inputs the values of {@code AggregateCall.listInputs}
   */
  void addRows(List<Vector> inputs, int[] groups, int start, int end);

  /**
   * For each {@code index} below {@code groupCount}, adds the group {@code sources[index]} of
   * {@code other}, an accumulator of the same call, to the group {@code targets[index]}.
   *
   * @param sources in ascending order
   */
  void addGroups(Accumulator other, int[] sources, int[] targets, int groupCount);

  /** Returns the result so far, in the form of {@link Vector#getValue}. */
  @Nullable Object getResult(int group);
}
