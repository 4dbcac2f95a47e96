package dev.lockstep.commit.sequencer;

import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.format.edit.PendingCommit;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The commits that have a version but no root yet, oldest first. Their datasets are disjoint, and
 * workers write their manifests while the serial section writes the roots of earlier ones. The
 * serial section never waits for a worker to start, so on a node without idle cores it does all the
 * work itself. See journal/commit-window.md. Not thread-safe.
 */
final class CommitWindow {
  /** The busiest dataset has one commit in the window, so a long window would starve it. */
  private static final int MAX_LENGTH = 12;

  /** About a millisecond. */
  private static final int MAX_SPIN_COUNT = 40_000;

  /** A commit whose changes the first thread to claim it applies. */
  static final class Task {
    final Submission submission;
    final PendingCommit commit;
    private final AtomicBoolean isClaimed = new AtomicBoolean();
    private final CompletableFuture<Boolean> completion = new CompletableFuture<>();

    private Task(Submission submission, PendingCommit commit) {
      this.submission = submission;
      this.commit = commit;
    }

    private void runIfUnclaimed() {
      if (!isClaimed.get() && isClaimed.compareAndSet(false, true)) {
        var _ =
            completion.completeAsync(
                () -> {
                  commit.applyChanges();
                  return true;
                },
                Runnable::run);
      }
    }
  }

  private final Scheduler scheduler;
  private final Queue<Task> tasks = new ArrayDeque<>();
  private final Set<String> datasets = new HashSet<>();

  CommitWindow(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  boolean isEmpty() {
    return tasks.isEmpty();
  }

  int countFreeSlots() {
    return MAX_LENGTH - tasks.size();
  }

  Set<String> getDatasets() {
    return Collections.unmodifiableSet(datasets);
  }

  void addCommit(Submission submission, PendingCommit commit) {
    Task task = new Task(submission, commit);
    // The caller runs the first task, so a sequencer that keeps up uses one thread.
    if (!tasks.isEmpty()) {
      scheduler.execute(task::runIfUnclaimed);
    }
    tasks.add(task);
    datasets.addAll(submission.getCommit().independentDatasets());
  }

  /** Removes the oldest task, once its changes are applied. */
  Task removeOldest() {
    Task oldest = tasks.element();
    for (Iterator<Task> next = tasks.iterator(); next.hasNext() && !oldest.completion.isDone(); ) {
      next.next().runIfUnclaimed();
    }
    // A task ends sooner than a virtual machine wakes a parked thread.
    for (int count = 0; count < MAX_SPIN_COUNT && !oldest.completion.isDone(); count++) {
      Thread.onSpinWait();
    }
    scheduler.getResult(oldest.completion);
    oldest.submission.getCommit().independentDatasets().forEach(datasets::remove);
    return tasks.remove();
  }
}
