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

  /**
   * Bounds the search for commits to different datasets, and so the size of a group. The busiest
   * dataset has one commit in each, so long groups would starve it.
   */
  private static final int MAX_GROUP_SEARCH_LENGTH = 24;

  private final Queue<Submission> userQueue = new LinkedBlockingQueue<>(MAX_LENGTH);
  private final Queue<Submission> maintenanceQueue = new LinkedBlockingQueue<>(MAX_LENGTH);
  private boolean isMaintenanceFirst;

  /** Returns false if the queue is full. */
  boolean tryAdd(Submission submission) {
    boolean isMaintenance =
        submission.proposal instanceof Proposal.Commit commit && commit.changeSet().isMaintenance();
    return (isMaintenance ? maintenanceQueue : userQueue).offer(submission);
  }

  int countSubmissions() {
    return userQueue.size() + maintenanceQueue.size();
  }

  /**
   * Removes the next submission, which must exist, and later ones that commute with it and with all
   * that they overtake. Groups grow with the queue, so a sequencer that keeps up uses one thread.
   *
   * @param mustRunAlone accepts further submissions that can be in no group
   */
  List<Submission> removeGroup(Predicate<Submission> mustRunAlone) {
    isMaintenanceFirst =
        userQueue.isEmpty() || (!isMaintenanceFirst && !maintenanceQueue.isEmpty());
    Queue<Submission> firstQueue = isMaintenanceFirst ? maintenanceQueue : userQueue;
    Set<String> seenDatasets = new HashSet<>();
    List<Submission> group = removeCommuting(firstQueue, seenDatasets, mustRunAlone);
    if (group.isEmpty()) {
      return List.of(firstQueue.remove());
    }
    if (isMaintenanceFirst) {
      group.addAll(removeCommuting(userQueue, seenDatasets, mustRunAlone));
    }
    return group;
  }

  private static List<Submission> removeCommuting(
      Queue<Submission> queue, Set<String> seenDatasets, Predicate<Submission> mustRunAlone) {
    List<Submission> group = new ArrayList<>();
    Iterator<Submission> submissions = queue.iterator();
    for (int count = 0; count < MAX_GROUP_SEARCH_LENGTH && submissions.hasNext(); count++) {
      Submission submission = submissions.next();
      if (count > 0 && submission.proposal instanceof Proposal.Refuse) {
        continue;
      }
      if (!(submission.proposal instanceof Proposal.Commit commit)
          || commit.independentDatasets().isEmpty()
          || mustRunAlone.test(submission)) {
        break;
      }
      if (Collections.disjoint(seenDatasets, commit.independentDatasets())) {
        submissions.remove();
        group.add(submission);
      }
      seenDatasets.addAll(commit.independentDatasets());
    }
    return group;
  }
}
