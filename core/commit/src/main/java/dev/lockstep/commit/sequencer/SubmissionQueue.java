package dev.lockstep.commit.sequencer;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Queue;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * The submissions that wait for the serial section. Maintenance has its own queue and takes turns
 * with users' commits, because late compaction makes every commit more expensive. See
 * journal/sequencer-overload.md. Any thread may add; only one may do anything else.
 */
final class SubmissionQueue {
  /** Half of a queue stays free for attempts that are already staging. */
  private static final int MAX_LENGTH = 2 * Admission.MAX_WAITING_COUNT;

  private final Queue<Submission> userQueue = new LinkedBlockingQueue<>(MAX_LENGTH);
  private final Queue<Submission> maintenanceQueue = new LinkedBlockingQueue<>(MAX_LENGTH);
  private final Queue<Submission> returnedQueue = new ArrayDeque<>();
  private boolean isMaintenanceTurn = true;

  /** Returns false if the queue is full. */
  boolean tryAdd(Submission submission) {
    boolean isMaintenance =
        submission.proposal instanceof Proposal.Commit commit && commit.changeSet().isMaintenance();
    return (isMaintenance ? maintenanceQueue : userQueue).offer(submission);
  }

  /** Puts removed submissions back, ahead of all others. */
  void returnSubmissions(Collection<Submission> submissions) {
    returnedQueue.addAll(submissions);
  }

  int countSubmissions() {
    return returnedQueue.size() + userQueue.size() + maintenanceQueue.size();
  }

  /** Removes the next submission, which must exist. */
  Submission removeFirst() {
    if (!returnedQueue.isEmpty()) {
      return returnedQueue.remove();
    }
    boolean isMaintenance =
        userQueue.isEmpty() || (isMaintenanceTurn && !maintenanceQueue.isEmpty());
    isMaintenanceTurn = !isMaintenance;
    return (isMaintenance ? maintenanceQueue : userQueue).remove();
  }
}
