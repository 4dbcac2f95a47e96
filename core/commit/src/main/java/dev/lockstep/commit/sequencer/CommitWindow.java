package dev.lockstep.commit.sequencer;

import com.google.common.collect.Iterables;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.sequencer.intent.OpenIntent;
import dev.lockstep.format.edit.PendingCommit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The commits that have a version but no root yet, oldest first. Workers check their conflicts and
 * write their manifests, in version order within each dataset. See journal/commit-pipeline.md. Only
 * the serial section may add and remove commits.
 */
public final class CommitWindow {
  /** Each applies about 1,500 commits a second. */
  private static final int WORKER_COUNT = 4;

  /** Keeps the workers busy during a seal, and behind a slow compaction. */
  private static final int MAX_LENGTH = 64;

  /** Bounds by how much the pending commits can overfill a pack. */
  private static final int MAX_REQUEST_BYTES = 1 << 20;

  public record Task(Submission submission, PendingCommit commit) {}

  private final Scheduler scheduler;
  private final TermFence fence;
  private final Queue<Task> tasks = new ArrayDeque<>();
  private long requestBytes;
  private volatile @Nullable Task oldestTask;

  // Guarded by this.
  private final Queue<PendingCommit> unclaimedCommits = new ArrayDeque<>();
  private final Deque<CompletableFuture<Boolean>> idleWorkers = new ArrayDeque<>();

  CommitWindow(Scheduler scheduler, TermFence fence) {
    this.scheduler = scheduler;
    this.fence = fence;
  }

  /**
   * Starts workers for the rest of the term. They run {@code listener} when the oldest commit gets
   * its result.
   */
  void startWorkers(Runnable listener) {
    fence.addEndListener(this::wakeAllWorkers);
    for (int count = 0; count < WORKER_COUNT; count++) {
      fence.startDedicatedTask("applying commits", () -> runWorker(listener));
    }
  }

  boolean isEmpty() {
    return tasks.isEmpty();
  }

  boolean isFull() {
    return tasks.size() >= MAX_LENGTH || requestBytes >= MAX_REQUEST_BYTES;
  }

  boolean hasIntent(OpenIntent intent) {
    return tasks.stream().anyMatch(task -> task.submission.intent.equals(intent));
  }

  /** Returns the tasks that use any of {@code datasets}. */
  List<Task> listTasks(Set<String> datasets) {
    List<Task> found = new ArrayList<>();
    for (Task task : tasks) {
      if (!Collections.disjoint(task.submission.getCommit().independentDatasets(), datasets)) {
        found.add(task);
      }
    }
    return found;
  }

  void addTask(Task task) {
    tasks.add(task);
    requestBytes += task.submission.getCommit().requestBytes();
    oldestTask = tasks.peek();
    synchronized (this) {
      unclaimedCommits.add(task.commit);
    }
    wakeWorkerIfNeeded();
  }

  boolean canRemoveOldest() {
    return !tasks.isEmpty() && tasks.element().commit.hasResult();
  }

  Task removeOldest() {
    Task task = tasks.remove();
    requestBytes -= task.submission.getCommit().requestBytes();
    oldestTask = tasks.peek();
    return task;
  }

  private void runWorker(Runnable listener) {
    while (!fence.hasEnded()) {
      CompletableFuture<Boolean> wakeUp = new CompletableFuture<>();
      PendingCommit commit = claimCommit(wakeUp);
      if (commit == null) {
        var _ = scheduler.getResult(wakeUp);
        continue;
      }
      // The previous commit may have had a successor in each of several datasets.
      wakeWorkerIfNeeded();
      scheduler.markComputation();
      commit.applyChanges();
      Task oldest = oldestTask;
      if (oldest != null && oldest.commit.equals(commit)) {
        listener.run();
      }
    }
  }

  /**
   * Returns the oldest commit that is ready. Without one, {@code wakeUp} completes when there may
   * be.
   */
  private synchronized @Nullable PendingCommit claimCommit(CompletableFuture<Boolean> wakeUp) {
    PendingCommit commit = findReadyCommit();
    if (commit != null) {
      unclaimedCommits.remove(commit);
    } else if (fence.hasEnded()) {
      wakeUp.complete(true);
    } else {
      idleWorkers.push(wakeUp);
    }
    return commit;
  }

  private @Nullable PendingCommit findReadyCommit() {
    return Iterables.find(unclaimedCommits, PendingCommit::isReady, null);
  }

  private void wakeWorkerIfNeeded() {
    CompletableFuture<Boolean> wakeUp;
    synchronized (this) {
      if (idleWorkers.isEmpty() || findReadyCommit() == null) {
        return;
      }
      wakeUp = idleWorkers.pop();
    }
    wakeUp.complete(true);
  }

  private synchronized void wakeAllWorkers() {
    idleWorkers.forEach(wakeUp -> wakeUp.complete(true));
  }
}
