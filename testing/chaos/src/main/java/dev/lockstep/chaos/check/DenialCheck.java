package dev.lockstep.chaos.check;

import dev.lockstep.chaos.history.Event.Denial;
import dev.lockstep.chaos.history.Event.Submission;
import dev.lockstep.chaos.history.Selector;
import dev.lockstep.chaos.model.Operation.ReplaceTable;
import java.util.NavigableMap;

/**
 * A tenant is denied a page only if one of its tables has been dropped since the page's version. On
 * the PostgreSQL port, a drop during the request may also give {@code 40001}.
 */
final class DenialCheck {
  private DenialCheck() {}

  static void checkDenials(
      Timeline timeline, NavigableMap<Long, Submission> commits, Violations violations) {
    for (Denial denial : timeline.listEvents(Denial.class)) {
      boolean isSerializationFailure = denial.call().hasError("ATTEMPT_DISCARDED");
      violations.checkPromise(
          Promise.ROW_POLICY,
          !isSerializationFailure || denial.call().describeInterface().equals("postgresql"),
          "only the PostgreSQL port may discard a page: %s",
          denial);
      long minReadVersion =
          isSerializationFailure || denial.selector().kind() == Selector.Kind.LATEST
              ? timeline.getMaxVersionBefore(denial.call().startMicros())
              : denial.selector().version();
      long firstLaterVersion = timeline.getMinVersionAfter(denial.call().endMicros());
      boolean wasDropped =
          commits.tailMap(minReadVersion, /* inclusive= */ false).entrySet().stream()
              .takeWhile(commit -> commit.getKey() < firstLaterVersion)
              .flatMap(commit -> commit.getValue().commit().operations().stream())
              .anyMatch(
                  operation ->
                      operation instanceof ReplaceTable
                          && denial.tables().contains(operation.table()));
      violations.checkPromise(Promise.ROW_POLICY, wasDropped, "no table was dropped: %s", denial);
    }
  }
}
