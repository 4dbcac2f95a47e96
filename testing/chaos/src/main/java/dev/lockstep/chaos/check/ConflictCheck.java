package dev.lockstep.chaos.check;

import com.google.common.collect.Maps;
import dev.lockstep.chaos.history.Call;
import dev.lockstep.chaos.history.Event.SerializationFailure;
import dev.lockstep.chaos.history.Event.Submission;
import dev.lockstep.chaos.model.Commit;
import dev.lockstep.chaos.model.Filter;
import dev.lockstep.chaos.model.Operation.AddColumn;
import dev.lockstep.chaos.model.Operation.Copy;
import dev.lockstep.chaos.model.Operation.ReplaceColumn;
import dev.lockstep.chaos.model.Operation.ReplaceTable;
import dev.lockstep.chaos.model.Scan;
import dev.lockstep.chaos.model.Table;
import dev.lockstep.chaos.model.TableChange;
import dev.lockstep.chaos.model.TableChange.SchemaChange;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.function.BiPredicate;

/** P7 and its converse: a commit is refused if and only if a concurrent commit conflicts. */
final class ConflictCheck {
  private final NavigableMap<Long, Map<Table, TableChange>> changes;
  private final Violations violations;

  ConflictCheck(NavigableMap<Long, Map<Table, TableChange>> changes, Violations violations) {
    this.changes = changes;
    this.violations = violations;
  }

  void checkDecisions(Timeline timeline) {
    for (Timeline.Decision decision : timeline.getDecisions()) {
      Submission submission = decision.submission();
      Outcome outcome = decision.outcome();
      if (outcome.version().isEmpty()) {
        checkRefusal(submission, outcome.call(), timeline);
      } else if (submission.commit().hasNumericBase()) {
        checkAcceptance(submission, outcome.version().getAsLong());
      }
    }
    for (SerializationFailure failure : timeline.listEvents(SerializationFailure.class)) {
      checkRefusal(failure.submission(), failure.call(), timeline);
    }
  }

  private void checkAcceptance(Submission submission, long version) {
    Commit commit = submission.commit();
    Map<Long, ?> conflicts =
        Maps.filterValues(
            getChangesBetween(commit.baseVersion(), version),
            tables ->
                hasSchemaConflict(commit, tables)
                    || hasRowConflict(commit, tables, TableChange::hasNetChange));
    violations.checkPromise(
        Promise.CONFLICT_REFUSAL,
        conflicts.isEmpty(),
        "key=%s committed version=%d from base=%d, but versions %s conflict with it",
        submission.key(),
        version,
        commit.baseVersion(),
        conflicts.keySet());
  }

  /** A refusal has no version, so any commit that may have preceded it can justify it. */
  private void checkRefusal(Submission submission, Call call, Timeline timeline) {
    Commit commit = submission.commit();
    long afterVersion =
        commit.hasNumericBase()
            ? commit.baseVersion()
            : timeline.getMaxVersionBefore(submission.timeMicros());
    long beforeVersion = timeline.getMinVersionAfter(call.endMicros());
    violations.checkPromise(
        Promise.NO_FALSE_CONFLICT,
        getChangesBetween(afterVersion, beforeVersion).values().stream()
            .anyMatch(
                tables ->
                    hasSchemaConflict(commit, tables)
                        || hasRowConflict(commit, tables, TableChange::hasAnyChange)),
        "no version between %d and %d conflicts with key=%s, base=%s: %s",
        afterVersion,
        beforeVersion,
        submission.key(),
        commit.base(),
        call);
  }

  private static boolean hasRowConflict(
      Commit commit, Map<Table, TableChange> tables, BiPredicate<TableChange, Filter> hasChange) {
    return commit.base() != Commit.Base.LATEST
        && commit.listDependencies().stream()
            .anyMatch(
                scan -> {
                  TableChange change = tables.get(scan.table());
                  return change != null && hasChange.test(change, scan.filter());
                });
  }

  private static boolean hasSchemaConflict(Commit commit, Map<Table, TableChange> tables) {
    Set<Table> usedTables = commit.listTables();
    return tables.entrySet().stream()
        .filter(entry -> usedTables.contains(entry.getKey()))
        .anyMatch(
            entry -> {
              SchemaChange change = entry.getValue().getSchemaChange();
              return change == SchemaChange.INCOMPATIBLE
                  || (change == SchemaChange.COMPATIBLE
                      && (changesSchema(commit, entry.getKey())
                          || readsSchema(commit, entry.getKey())));
            });
  }

  /** A query, or DML that reads a table other than its target, depends on all of its columns. */
  private static boolean readsSchema(Commit commit, Table table) {
    if (commit.base() == Commit.Base.INTERACTIVE
        && commit.reads().stream().anyMatch(read -> read.table().equals(table))) {
      return true;
    }
    return commit.hasNumericBase()
        && commit.operations().stream()
            .anyMatch(
                operation ->
                    operation instanceof Copy(Table target, Scan source)
                        && source.table().equals(table)
                        && !target.equals(table));
  }

  private static boolean changesSchema(Commit commit, Table table) {
    return commit.operations().stream()
        .filter(operation -> operation.table().equals(table))
        .anyMatch(
            operation ->
                operation instanceof AddColumn
                    || operation instanceof ReplaceColumn
                    || operation instanceof ReplaceTable);
  }

  private Map<Long, Map<Table, TableChange>> getChangesBetween(long after, long before) {
    return after < before ? changes.subMap(after, false, before, false) : Map.of();
  }
}
