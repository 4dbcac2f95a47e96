package dev.lockstep.chaos.check;

import dev.lockstep.chaos.history.Event.Read;
import dev.lockstep.chaos.history.Event.Submission;
import dev.lockstep.chaos.history.ScanResult;
import dev.lockstep.chaos.model.Database;
import dev.lockstep.chaos.model.Filter;
import dev.lockstep.chaos.model.Table;
import dev.lockstep.chaos.model.TableChange;
import dev.lockstep.chaos.model.TableState;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** P2 and P3: executes the commits in version order, and compares every page with the model. */
final class ContentCheck {
  private ContentCheck() {}

  /** Returns the effects of each committed version. */
  static NavigableMap<Long, Map<Table, TableChange>> replayCommits(
      NavigableMap<Long, Submission> commits, List<Timeline> timelines, Violations violations) {
    Deque<Read> reads =
        timelines.stream()
            .flatMap(timeline -> timeline.listEvents(Read.class).stream())
            .filter(read -> read.call().isSuccess())
            .sorted(Comparator.comparingLong(Read::version))
            .collect(Collectors.toCollection(ArrayDeque::new));
    Database database = new Database();
    NavigableMap<Long, Map<Table, TableChange>> changes = new TreeMap<>();
    commits.forEach(
        (version, submission) -> {
          while (!reads.isEmpty() && reads.getFirst().version() < version) {
            checkRead(reads.removeFirst(), database, violations);
          }
          changes.put(version, database.applyCommit(submission.commit()));
        });
    reads.forEach(read -> checkRead(read, database, violations));
    return changes;
  }

  private static void checkRead(Read read, Database database, Violations violations) {
    for (ScanResult actual : read.results()) {
      Optional<ScanResult> expected =
          database.findTable(actual.scan().table()).map(table -> computeResult(table, actual));
      violations.checkPromise(
          selectPromise(actual),
          expected.equals(Optional.of(actual)),
          "version=%d %s %s returned %s, expected %s",
          read.version(),
          read.selector(),
          read.call(),
          actual,
          expected);
    }
  }

  private static Promise selectPromise(ScanResult result) {
    if (result.policy() != null) {
      return Promise.ROW_POLICY;
    }
    return result.readsView() ? Promise.VIEW_CONTENTS : Promise.SNAPSHOT_CONTENTS;
  }

  private static ScanResult computeResult(TableState table, ScanResult actual) {
    return new ScanResult(
        actual.scan(),
        actual.columns().isEmpty() ? List.of() : table.getColumns(),
        table.computeDigest(
            actual.scan().filter(), Objects.requireNonNullElse(actual.policy(), Filter.ALL)),
        actual.executor(),
        actual.readsView(),
        actual.policy());
  }
}
