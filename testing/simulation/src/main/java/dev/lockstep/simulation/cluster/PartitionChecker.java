package dev.lockstep.simulation.cluster;

import dev.lockstep.commit.request.ConflictChecker;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.ReadDigest;
import dev.lockstep.format.change.TableRead;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.table.Table;
import dev.lockstep.format.table.TableChange;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The exact check: it reads the rows of the later commits that the conflict index names for the
 * partition in the change set's message.
 */
record PartitionChecker(CompletableFuture<Node> startedNode) implements ConflictChecker {
  private static final Duration HISTORY_TIMEOUT = Duration.ofMinutes(1);

  @Override
  public Optional<String> findConflict(
      ChangeSet changeSet, long validatedVersion, Snapshot snapshot) {
    if (!startedNode.isDone()) {
      throw new LockstepException(ErrorCode.UNAVAILABLE, "the node is starting");
    }
    Node node = startedNode.resultNow();
    int partition = Integer.parseInt(changeSet.message());
    TableTarget target = changeSet.readSet().reads().getFirst().target();
    Table table = snapshot.getTable(target.name());
    TableRead read = new TableRead(target, List.of(Tables.createExactPredicate(partition)), false);
    List<TableChange> changes =
        node.snapshots()
            .listCandidates(
                table,
                ReadDigest.create(read, List.of(), List.of()),
                validatedVersion,
                HISTORY_TIMEOUT)
            .orElseThrow();
    return node
        .scheduler()
        .mapConcurrently(changes, change -> Tables.readRows(node.store(), change.entries()))
        .stream()
        .flatMap(List::stream)
        .filter(row -> row.partition() == partition)
        .findFirst()
        .map(row -> table.getName() + " was changed by " + row.key());
  }
}
