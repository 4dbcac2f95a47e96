package dev.lockstep.commit.sequencer;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Predicate;

/**
 * The submissions that wait for the serial section. Maintenance has its own queue and takes turns
 * with users' commits, because late compaction makes every commit more expensive. See
 * journal/sequencer-overload.md. Any thread may add; only one may remove.
 */
final class SubmissionQueue {
  /** Half of a queue stays free for attempts that are already staging. */
  private static final int MAX_LENGTH = 2 * Admission.MAX_WAITING_COUNT;

  /** Bounds the search for commits to different datasets, and so how many can be overtaken. */
  private static final int MAX_SEARCH_LENGTH = 24;

  private final Queue<Submission> userQueue = new LinkedBlockingQueue<>(MAX_LENGTH);
  private final Queue<Submission> maintenanceQueue = new LinkedBlockingQueue<>(MAX_LENGTH);
  private boolean isMaintenanceTurn = true;

  /** Returns false if the queue is full. */
  boolean tryAdd(Submission submission) {
    boolean isMaintenance =
        submission.proposal instanceof Proposal.Commit commit && commit.changeSet().isMaintenance();
    return (isMaintenance ? maintenanceQueue : userQueue).offer(submission);
  }

  int countSubmissions() {
    return userQueue.size() + maintenanceQueue.size();
  }

  /** Removes the next submission, which must exist. */
  Submission removeFirst() {
    boolean isMaintenance =
        userQueue.isEmpty() || (isMaintenanceTurn && !maintenanceQueue.isEmpty());
    isMaintenanceTurn = !isMaintenance;
    return (isMaintenance ? maintenanceQueue : userQueue).remove();
  }

  /**
   * Removes up to {@code maxCount} submissions that commute with each other, with all that they
   * overtake, and with commits to {@code busyDatasets}. If it is the turn of a submission that must
   * run alone, it removes none.
   *
   * @param mustRunAlone accepts further submissions that commute with nothing
   */
  List<Submission> removeCommuting(
      Set<String> busyDatasets, int maxCount, Predicate<Submission> mustRunAlone) {
    List<Submission> removed = new ArrayList<>();
    Submission next = (isMaintenanceTurn ? maintenanceQueue : userQueue).peek();
    if (next != null && !canCommute(next, mustRunAlone)) {
      return removed;
    }
    Set<String> seenDatasets = new HashSet<>(busyDatasets);
    for (boolean isMaintenance : List.of(isMaintenanceTurn, !isMaintenanceTurn)) {
      Iterator<Submission> submissions = (isMaintenance ? maintenanceQueue : userQueue).iterator();
      for (int count = 0;
          count < MAX_SEARCH_LENGTH && removed.size() < maxCount && submissions.hasNext();
          count++) {
        Submission submission = submissions.next();
        if (!canCommute(submission, mustRunAlone)) {
          break;
        }
        Set<String> datasets =
            submission.proposal instanceof Proposal.Commit commit
                ? commit.independentDatasets()
                : Set.of();
        if (Collections.disjoint(seenDatasets, datasets)) {
          submissions.remove();
          removed.add(submission);
          isMaintenanceTurn = !isMaintenance;
        }
        seenDatasets.addAll(datasets);
      }
    }
    return removed;
  }

  private static boolean canCommute(Submission submission, Predicate<Submission> mustRunAlone) {
    return switch (submission.proposal) {
      case Proposal.Commit commit ->
          !commit.independentDatasets().isEmpty() && !mustRunAlone.test(submission);
      case Proposal.Refuse _ -> true;
      case Proposal.Discard _ -> false;
    };
  }
}
