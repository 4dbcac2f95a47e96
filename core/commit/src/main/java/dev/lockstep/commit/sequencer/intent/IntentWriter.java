package dev.lockstep.commit.sequencer.intent;

import static java.util.Objects.requireNonNull;

import dev.lockstep.catalog.Operation;
import dev.lockstep.catalog.Revision;
import dev.lockstep.catalog.TransactionResult.Applied;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.sequencer.TermFence;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Combines concurrent writes of intents into one catalog transaction, so that the catalog's load
 * does not grow with the commit rate. A write waits only while others are in flight. Thread-safe.
 */
final class IntentWriter {
  private static final int MAX_TRANSACTIONS_IN_FLIGHT = 2;

  /** Keeps a transaction below the catalog's size limit, even with the longest keys. */
  static final int MAX_GROUP_SIZE = 100;

  private record Group(List<Operation> writes, CompletableFuture<Applied> result) {}

  private final TermFence fence;
  private final Scheduler scheduler;

  // Guarded by this.
  private final Queue<CompletableFuture<Applied>> latestResults = new ArrayDeque<>();
  private @Nullable Group openGroup;

  IntentWriter(TermFence fence, Scheduler scheduler) {
    this.fence = fence;
    this.scheduler = scheduler;
  }

  /** Applies {@code write} like {@link TermFence#transact}, and returns the entry's revision. */
  Revision writeIntent(Operation write) {
    return scheduler.getResult(startWrite(write, Runnable::run));
  }

  /** Like {@link #writeIntent}. If {@code write} starts a transaction, {@code sender} sends it. */
  CompletableFuture<Revision> startWrite(Operation write, Executor sender) {
    Group group;
    boolean isSender;
    CompletableFuture<Applied> predecessor = null;
    synchronized (this) {
      isSender = openGroup == null || openGroup.writes().size() == MAX_GROUP_SIZE;
      group =
          isSender
              ? new Group(new ArrayList<>(), new CompletableFuture<>())
              : requireNonNull(openGroup);
      group.writes().add(write);
      if (isSender) {
        openGroup = group;
        predecessor =
            latestResults.size() == MAX_TRANSACTIONS_IN_FLIGHT ? latestResults.remove() : null;
        latestResults.add(group.result());
      }
    }
    if (isSender) {
      sendGroup(group, predecessor, sender);
    }
    return group.result().thenApply(applied -> applied.getRevision(write.path()));
  }

  private void sendGroup(
      Group group, @Nullable CompletableFuture<Applied> predecessor, Executor sender) {
    var _ =
        group
            .result()
            .completeAsync(
                () -> {
                  try {
                    if (predecessor != null) {
                      var _ = scheduler.getResult(predecessor);
                    }
                  } catch (RuntimeException e) {
                    // Otherwise the group's intents would stay unwritten for the rest of the term.
                    fence.endTerm("an earlier write of intents failed");
                    throw e;
                  } finally {
                    closeGroup(group);
                  }
                  return fence.transact(group.writes());
                },
                sender);
  }

  private synchronized void closeGroup(Group group) {
    if (group.equals(openGroup)) {
      openGroup = null;
    }
  }
}
