package dev.lockstep.transaction.workspace;

import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.DefinitionRead;
import dev.lockstep.format.edit.ChangeRefusedException;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.query.QueryContext;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The definitions that one catalog query has listed, which are more than its result depends on. If
 * a later version gives the same result, the commit depends on the definitions of that version
 * instead. See journal/postgres-catalog-conflicts.md. Not thread-safe.
 */
public final class CatalogRead {
  private final Workspace workspace;
  private final Snapshot baseSnapshot;
  private final List<Change> precedingChanges;
  private final ReadTracker baseReads;
  private @Nullable Predicate<QueryContext> resultCheck;
  private @Nullable List<DefinitionRead> revalidatedReads;

  CatalogRead(
      Workspace workspace,
      Snapshot baseSnapshot,
      List<Change> precedingChanges,
      ReadTracker baseReads) {
    this.workspace = workspace;
    this.baseSnapshot = baseSnapshot;
    this.precedingChanges = List.copyOf(precedingChanges);
    this.baseReads = baseReads;
  }

  /** Returns the context in which to run the query. */
  public QueryContext getQueryContext() {
    return workspace.getQueryContext(baseReads::recordDefinition);
  }

  /**
   * Allows revalidation of a query that has read no table.
   *
   * @param check returns whether a context gives the result that the client has received
   */
  public void setResultCheck(Predicate<QueryContext> check) {
    resultCheck = check;
  }

  /** Adds the definitions to the transaction's other reads, for {@link ReadTracker#widenReads}. */
  public void recordFailure() {
    listDefinitionReads().forEach(read -> workspace.getReads().recordDefinition(read.definition()));
  }

  public boolean canRevalidate() {
    return resultCheck != null && !isEmpty();
  }

  /** Returns whether definitions differ in {@code latest}, and the query's result does not. */
  public boolean revalidateResult(Snapshot latest) {
    Predicate<QueryContext> check = resultCheck;
    if (check == null
        || listDefinitionReads().stream().allMatch(read -> read.findChange(latest).isEmpty())) {
      return false;
    }
    Snapshot snapshot;
    try {
      snapshot = new Overlay(() -> latest).getSnapshot(precedingChanges);
    } catch (ChangeRefusedException _) {
      // The commit reports the conflict.
      return false;
    }
    ReadTracker reads = new ReadTracker(/* hasNumericBase= */ true);
    if (!check.test(
        QueryContext.of(
            snapshot.withObserver(reads::recordDefinition), workspace.getRights().readPolicy()))) {
      return false;
    }
    revalidatedReads = reads.listDefinitionReads(precedingChanges, () -> latest);
    return true;
  }

  boolean isEmpty() {
    return baseReads.isEmpty();
  }

  List<DefinitionRead> listDefinitionReads() {
    return revalidatedReads != null
        ? revalidatedReads
        : baseReads.listDefinitionReads(precedingChanges, () -> baseSnapshot);
  }
}
