package dev.lockstep.transaction.conflict;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * Divides conditions among statements. DuckDB plans each subquery and each long IN list as a join.
 * Its time grows with the third or fourth power of their number, and a few hundred crash it.
 */
public final class ConditionGroups {
  private static final int MAX_JOIN_COUNT = 16;
  private static final int MAX_CONDITION_COUNT = 1024;

  private ConditionGroups() {}

  /** Returns consecutive, non-empty groups. A condition with too many joins is its own group. */
  public static <T> List<List<T>> splitConditions(List<T> conditions, ToIntFunction<T> countJoins) {
    List<List<T>> groups = new ArrayList<>();
    int groupJoinCount = 0;
    for (T condition : conditions) {
      int joinCount = countJoins.applyAsInt(condition);
      if (groups.isEmpty()
          || groups.getLast().size() == MAX_CONDITION_COUNT
          || groupJoinCount + joinCount > MAX_JOIN_COUNT) {
        groups.add(new ArrayList<>());
        groupJoinCount = 0;
      }
      groups.getLast().add(condition);
      groupJoinCount += joinCount;
    }
    return groups;
  }
}
