package dev.lockstep.commit.sequencer;

import com.google.common.collect.ImmutableList;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Operation;
import dev.lockstep.catalog.TransactionResult;
import dev.lockstep.catalog.TransactionResult.Applied;
import dev.lockstep.commit.election.Lease;
import dev.lockstep.commit.election.NodeIdentity;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Ties the catalog writes, tasks and waits of one {@link Term} to its epoch. Thread-safe.
 *
 * <p>A failure that {@link TermStore} does not retry ends the term. Its memory is dropped, the next
 * epoch fences its transactions that are still in flight, and callers resend their requests.
 */
public final class TermFence {
  private static final Logger LOG = LoggerFactory.getLogger(TermFence.class);
  private static final Duration MAX_WAIT = Duration.ofSeconds(10);

  private final Catalog catalog;
  private final Lease lease;
  private final Scheduler scheduler;
  private final CompletableFuture<String> endCause = new CompletableFuture<>();
  private final Set<Runnable> endListeners = new LinkedHashSet<>();

  private volatile boolean hasFailedTransaction;

  TermFence(Catalog catalog, Lease lease, Scheduler scheduler) {
    this.catalog = catalog;
    this.lease = lease;
    this.scheduler = scheduler;
  }

  public long getEpoch() {
    return lease.epoch();
  }

  Level getLogLevel() {
    return NodeIdentity.getLogLevel(lease.holder().name());
  }

  public boolean hasEnded() {
    return endCause.isDone();
  }

  /** Returns whether a catalog transaction was rejected or had an unknown result. */
  boolean hasFailedTransaction() {
    return hasFailedTransaction;
  }

  /** Throws {@code UNAVAILABLE} if the term is known to have ended. */
  public void checkActive() {
    if (hasEnded()) {
      throw createEndedError();
    }
  }

  /** Returns whether the term has ended, after waiting up to {@code timeout} for that. */
  public boolean waitForEnd(Duration timeout) {
    return scheduler.waitFor(endCause, timeout);
  }

  /** Runs {@code listener} when the term ends, unless it has already ended. */
  public synchronized void addEndListener(Runnable listener) {
    endListeners.add(listener);
  }

  public void endTerm(String cause) {
    if (!endCause.complete(cause)) {
      return;
    }
    LOG.atLevel(getLogLevel()).log("sequencer epoch={} ended: {}", getEpoch(), cause);
    List<Runnable> listeners;
    synchronized (this) {
      listeners = List.copyOf(endListeners);
    }
    listeners.forEach(Runnable::run);
  }

  /** Runs {@code task} concurrently, and ends the term if it fails. */
  public void startTask(String name, Runnable task) {
    startTask(scheduler, name, task);
  }

  /** Like {@link #startTask}, for a loop whose delay would stall every commit or cost the epoch. */
  void startDedicatedTask(String name, Runnable task) {
    startTask(scheduler::executeCritical, name, task);
  }

  private void startTask(Executor executor, String name, Runnable task) {
    executor.execute(
        () -> {
          String cause = name + " failed";
          try {
            task.run();
            cause = null;
          } catch (RuntimeException e) {
            cause += ": " + e.getMessage();
            if (!(e instanceof LockstepException error && error.getCode().isRetryable())) {
              LOG.error("{} failed: epoch={}", name, getEpoch(), e);
            }
          } finally {
            if (cause != null) {
              endTerm(cause);
            }
          }
        });
  }

  /**
   * Applies {@code operations} if the epoch is current. Otherwise, or if the result is unknown, the
   * term ends and this throws {@code UNAVAILABLE}.
   */
  public Applied transact(List<Operation> operations) {
    checkActive();
    TransactionResult result;
    try {
      result =
          catalog.transact(
              ImmutableList.<Operation>builder()
                  .add(lease.createFence())
                  .addAll(operations)
                  .build());
    } catch (RuntimeException e) {
      result = new TransactionResult.Unknown(e.toString());
    }
    if (result instanceof Applied applied) {
      return applied;
    }
    hasFailedTransaction = true;
    endTerm("a catalog transaction returned " + result);
    throw createEndedError();
  }

  /** Returns the result of {@code future}; throws {@code UNAVAILABLE} on timeout or term end. */
  public <T> T waitForResult(CompletableFuture<T> future) {
    if (future.isDone()) {
      return Futures.await(future);
    }
    CompletableFuture<T> waiter = future.copy();
    Runnable interruption = () -> waiter.completeExceptionally(createEndedError());
    addEndListener(interruption);
    try {
      if (hasEnded()) {
        interruption.run();
      }
      if (!scheduler.waitFor(waiter, MAX_WAIT)) {
        throw new LockstepException(
            ErrorCode.UNAVAILABLE, "the sequencer made no progress within " + MAX_WAIT);
      }
      return Futures.await(waiter);
    } finally {
      synchronized (this) {
        endListeners.remove(interruption);
      }
    }
  }

  private LockstepException createEndedError() {
    return new LockstepException(
        ErrorCode.UNAVAILABLE,
        "sequencer epoch=%d ended: %s".formatted(getEpoch(), endCause.getNow("")));
  }
}
