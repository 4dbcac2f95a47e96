package dev.lockstep.chaos.check;

import dev.lockstep.chaos.history.Event.Submission;
import dev.lockstep.chaos.model.Commit;
import dev.lockstep.chaos.model.Operation.AddColumn;
import dev.lockstep.chaos.model.Operation.Copy;
import dev.lockstep.chaos.model.Operation.ReplaceColumn;
import dev.lockstep.chaos.model.Operation.ReplaceTable;
import dev.lockstep.chaos.model.Scan;
import dev.lockstep.chaos.model.Table;
import dev.lockstep.chaos.model.TableChange;
import dev.lockstep.chaos.model.TableChange.SchemaChange;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;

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
        checkRefusal(submission, outcome, timeline);
      } else if (submission.commit().base() == Commit.Base.NUMERIC) {
        checkAcceptance(submission, outcome.version().getAsLong());
      }
    }
  }

  private void checkAcceptance(Submission submission, long version) {
    Commit commit = submission.commit();
    List<Scan> dependencies = commit.listDependencies();
    getChangesBetween(commit.baseVersion(), version)
        .forEach(
            (otherVersion, tables) -> {
              for (Scan scan : dependencies) {
                TableChange change = tables.get(scan.table());
                if (change != null && change.hasNetChange(scan.filter())) {
                  violations.addViolation(
                      Promise.CONFLICT_REFUSAL,
                      "key=%s committed version=%d from base=%d, but version=%d changed %s",
                      submission.key(),
                      version,
                      commit.baseVersion(),
                      otherVersion,
                      scan);
                }
              }
            });
  }

  /** A refusal has no version, so any commit that may have preceded it can justify it. */
  private void checkRefusal(Submission submission, Outcome outcome, Timeline timeline) {
    Commit commit = submission.commit();
    long afterVersion =
        commit.base() == Commit.Base.NUMERIC
            ? commit.baseVersion()
            : timeline.getMaxVersionBefore(submission.timeMicros());
    long beforeVersion = timeline.getMinVersionAfter(outcome.call().endMicros());
    if (getChangesBetween(afterVersion, beforeVersion).values().stream()
        .noneMatch(tables -> hasSchemaConflict(commit, tables) || hasRowConflict(commit, tables))) {
      violations.addViolation(
          Promise.NO_FALSE_CONFLICT,
          "no version between %d and %d conflicts with %s, base=%s",
          afterVersion,
          beforeVersion,
          outcome,
          commit.base());
    }
  }

  private static boolean hasRowConflict(Commit commit, Map<Table, TableChange> tables) {
    return commit.base() != Commit.Base.LATEST
        && commit.listDependencies().stream()
            .anyMatch(
                scan -> {
                  TableChange change = tables.get(scan.table());
                  return change != null && change.hasAnyChange(scan.filter());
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

  /** DML that reads a table other than its target depends on all of that table's columns. */
  private static boolean readsSchema(Commit commit, Table table) {
    return commit.base() == Commit.Base.NUMERIC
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
