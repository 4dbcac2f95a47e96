package dev.lockstep.benchmark.model;

import com.google.common.util.concurrent.MoreExecutors;
import dev.lockstep.benchmark.data.Commit;
import dev.lockstep.benchmark.data.Dataset;
import dev.lockstep.common.Futures;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Judges the concurrent history of one dataset by replaying it in version order. Thread-safe.
 *
 * <p>Responses arrive out of order, so they wait in a queue until no request in flight can precede
 * them. The model is then at exactly the version of each read, and needs no older state. Memory is
 * bounded by the responses that arrive during the slowest request.
 */
public final class HistoryChecker {
  private sealed interface Event {
    long version();
  }

  private record Write(long version, Commit commit) implements Event {}

  private record Read(long version, Consumer<DatasetModel> inspection, Runnable onSkip)
      implements Event {}

  /** The commit that caused a refusal was sent before ticket {@code nextTicketId}. */
  private record Refusal(Commit commit, long nextTicketId) {}

  /** A request in flight. {@code floorVersion} is the highest version known when it was sent. */
  public record Ticket(long id, long floorVersion) {}

  private final Dataset dataset;
  private final Findings findings;
  private final DatasetModel model;
  private final Executor replayExecutor;
  private final Queue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::version).thenComparing(event -> event instanceof Read));
  private final Queue<Refusal> refusals = new ArrayDeque<>();

  // Floors never decrease, so the first ticket of each set has the lowest.
  private final SequencedSet<Ticket> commitsInFlight = new LinkedHashSet<>();
  private final SequencedSet<Ticket> readsInFlight = new LinkedHashSet<>();

  private long nextTicketId;
  private volatile long acknowledgedVersion;
  private long observedVersion;
  private long appliedVersion;
  private boolean hasUnresolvedCommit;

  /**
   * Creates a checker that updates and inspects the model on {@code executor}, one event at a time.
   */
  public HistoryChecker(Dataset dataset, DatasetModel model, Findings findings, Executor executor) {
    this.replayExecutor = MoreExecutors.newSequentialExecutor(executor);
    this.dataset = dataset;
    this.findings = findings;
    this.model = model;
  }

  /** Returns the highest version in any response so far. */
  public synchronized long getObservedVersion() {
    return observedVersion;
  }

  /** Returns the highest acknowledged version. Takes no lock. */
  public long getAcknowledgedVersion() {
    return acknowledgedVersion;
  }

  /** Call before a commit is first sent. */
  public synchronized Ticket beginCommit() {
    Ticket ticket = new Ticket(nextTicketId++, observedVersion);
    commitsInFlight.add(ticket);
    return ticket;
  }

  public synchronized void acknowledgeCommit(Ticket ticket, Commit commit, long version) {
    if (version <= ticket.floorVersion()) {
      findings.addViolation(
          "reordered commit: key %s got version %d, but version %d existed before it was sent"
              .formatted(commit.key(), version, ticket.floorVersion()));
    }
    acknowledgedVersion = Math.max(acknowledgedVersion, version);
    observedVersion = Math.max(observedVersion, version);
    events.add(new Write(version, commit));
    endRequest(ticket);
  }

  /** Records a conflict, to be classified as true or false. */
  public synchronized void refuseCommit(Ticket ticket, Commit commit) {
    refusals.add(new Refusal(commit, nextTicketId));
    endRequest(ticket);
  }

  /**
   * Fails the run and stops the replay: the commit may take effect at any later version, so the
   * model can no longer tell a right answer from a wrong one.
   */
  public synchronized void abandonCommit(Ticket ticket, Commit commit, String reason) {
    findings.addViolation(
        "unresolved commit: the outcome of key %s stayed unknown, so later answers of %s are not checked: %s"
            .formatted(commit.key(), dataset.name(), reason));
    hasUnresolvedCommit = true;
    endRequest(ticket);
  }

  /** Call before a read of the latest version is first sent. */
  public synchronized Ticket beginRead() {
    Ticket ticket = new Ticket(nextTicketId++, acknowledgedVersion);
    readsInFlight.add(ticket);
    return ticket;
  }

  /**
   * Calls {@code inspection}, possibly later, with the model at {@code version}. Calls {@code
   * onSkip} instead if the read is stale or the dataset has an unresolved commit.
   *
   * @param minVersion the {@link #getAcknowledgedVersion} at any time from the ticket to the send
   */
  public synchronized void finishRead(
      Ticket ticket,
      long minVersion,
      long version,
      Consumer<DatasetModel> inspection,
      Runnable onSkip) {
    if (version < minVersion) {
      findings.addViolation(
          "stale read: %s was read at version %d after version %d was acknowledged"
              .formatted(dataset.name(), version, minVersion));
      onSkip.run();
    } else {
      observedVersion = Math.max(observedVersion, version);
      events.add(new Read(version, inspection, onSkip));
    }
    endRequest(ticket);
  }

  public void finishRead(Ticket ticket, long version, Consumer<DatasetModel> inspection) {
    finishRead(ticket, version, inspection, () -> {});
  }

  public void finishRead(
      Ticket ticket, long version, Consumer<DatasetModel> inspection, Runnable onSkip) {
    finishRead(ticket, ticket.floorVersion(), version, inspection, onSkip);
  }

  /** Ends a request. Call it directly for a request that failed without any effect. */
  public synchronized void endRequest(Ticket ticket) {
    commitsInFlight.remove(ticket);
    readsInFlight.remove(ticket);
    while (!refusals.isEmpty()
        && (commitsInFlight.isEmpty()
            || commitsInFlight.getFirst().id() >= refusals.element().nextTicketId())) {
      Commit commit = refusals.remove().commit();
      events.add(
          new Read(
              acknowledgedVersion,
              state -> findings.addConflict(state.findConflict(commit).isPresent()),
              () -> {}));
    }
    while (hasUnresolvedCommit && !events.isEmpty()) {
      if (events.remove() instanceof Read read) {
        read.onSkip().run();
      }
    }
    while (!events.isEmpty() && isReplayable(events.element())) {
      Event event = events.remove();
      replayExecutor.execute(() -> replayEvent(event));
    }
  }

  /** Waits until the events that no request in flight can precede have been replayed. */
  public void awaitReplay() {
    Futures.await(CompletableFuture.supplyAsync(() -> true, replayExecutor));
  }

  private void replayEvent(Event event) {
    try {
      switch (event) {
        case Write write -> replayWrite(write);
        case Read read -> read.inspection().accept(model);
      }
    } catch (RuntimeException e) {
      findings.addViolation(
          "the model of %s failed at version %d: %s".formatted(dataset.name(), event.version(), e));
      if (event instanceof Read read) {
        read.onSkip().run();
      }
    }
  }

  private boolean isReplayable(Event event) {
    return event.version() <= getLowestFloor(commitsInFlight)
        && (event instanceof Read || event.version() <= getLowestFloor(readsInFlight));
  }

  private static long getLowestFloor(SequencedSet<Ticket> tickets) {
    return tickets.isEmpty() ? Long.MAX_VALUE : tickets.getFirst().floorVersion();
  }

  private void replayWrite(Write write) {
    Commit commit = write.commit();
    if (write.version() == appliedVersion) {
      findings.addViolation(
          "duplicate version: key %s and another commit both got version %d"
              .formatted(commit.key(), write.version()));
    }
    model
        .findConflict(commit)
        .ifPresent(
            conflict ->
                findings.addViolation(
                    "lost update: key %s with base %d got version %d, although %s"
                        .formatted(
                            commit.key(),
                            commit.baseVersion().orElseThrow(),
                            write.version(),
                            conflict)));
    model.applyCommit(commit, write.version());
    appliedVersion = write.version();
  }
}
