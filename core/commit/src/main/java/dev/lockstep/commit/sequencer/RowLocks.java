package dev.lockstep.commit.sequencer;

import com.google.protobuf.ByteString;
import dev.lockstep.commit.proto.CommitProtos.LockRowsRequest;
import dev.lockstep.commit.proto.CommitProtos.LockedRow;
import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.sequencer.intent.OpenIntent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Queues the attempts that update one row, and passes each the row that its predecessor has
 * written. A lock ends when its commit has a version, so a row takes one commit per round trip
 * instead of one per PUT. Locks only avoid conflicts, which are checked as usual. Thread-safe. See
 * journal/hot-rows.md.
 */
final class RowLocks {
  /** A holder only encodes one small file, so a later one is probably paused or dead. */
  private static final Duration MAX_HOLD_TIME = Duration.ofMillis(250);

  /** Below the time after which a writer resends its request. */
  private static final Duration MAX_WAIT_TIME = Duration.ofSeconds(3);

  /** A row is needed only by attempts that have started before its publication. */
  private static final Duration MAX_ROW_AGE = Duration.ofSeconds(10);

  private static final long MAX_ROW_BYTES = 8 << 20;
  private static final int ROW_OVERHEAD_BYTES = 256;

  /** An attempt's position in the queues of all its rows. */
  private static final class Ticket {
    final List<ByteString> locks;
    final CompletableFuture<Deadline> holdDeadline = new CompletableFuture<>();
    final CompletableFuture<Boolean> release = new CompletableFuture<>();

    Ticket(List<ByteString> locks) {
      this.locks = locks;
    }
  }

  private record WrittenRow(LockedRow row, long writtenAtNanos) {
    long getHeapBytes() {
      return ROW_OVERHEAD_BYTES + (long) row.getSerializedSize();
    }
  }

  private final Scheduler scheduler;
  private final Map<OpenIntent, Ticket> ticketsByIntent = new ConcurrentHashMap<>();
  private final Map<ByteString, Ticket> lastTicketsByLock = new HashMap<>();
  private final SequencedMap<ByteString, WrittenRow> rowsByLock = new LinkedHashMap<>();
  private long rowBytes;

  RowLocks(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Blocks until {@code intent} holds the locks, and returns the rows written since its base. */
  List<LockedRow> lockRows(OpenIntent intent, LockRowsRequest request) {
    Ticket ticket = new Ticket(request.getLocksList());
    // A resent request keeps the position of the first.
    Ticket earlier = ticketsByIntent.putIfAbsent(intent, ticket);
    if (earlier == null) {
      List<Ticket> predecessors = enqueueTicket(ticket);
      var _ = intent.getResolution().whenComplete((_, _) -> releaseLocks(intent));
      Deadline deadline = Deadline.createAfter(scheduler, MAX_WAIT_TIME);
      for (Ticket predecessor : predecessors) {
        if (scheduler.waitFor(predecessor.holdDeadline, deadline.getRemaining())) {
          scheduler.waitFor(predecessor.release, predecessor.holdDeadline.join().getRemaining());
        }
      }
      ticket.holdDeadline.complete(Deadline.createAfter(scheduler, MAX_HOLD_TIME));
    } else {
      scheduler.waitFor(earlier.holdDeadline, MAX_WAIT_TIME);
    }
    return listRows(request);
  }

  /** Joins all queues in one step, so that attempts with several rows cannot deadlock. */
  private synchronized List<Ticket> enqueueTicket(Ticket ticket) {
    List<Ticket> predecessors = new ArrayList<>();
    for (ByteString lock : ticket.locks) {
      Ticket predecessor = lastTicketsByLock.put(lock, ticket);
      if (predecessor != null) {
        predecessors.add(predecessor);
      }
    }
    return predecessors;
  }

  private synchronized List<LockedRow> listRows(LockRowsRequest request) {
    List<LockedRow> rows = new ArrayList<>();
    for (ByteString lock : request.getLocksList()) {
      WrittenRow written = rowsByLock.get(lock);
      if (written != null && written.row().getVersion() > request.getBaseVersion()) {
        rows.add(written.row());
      }
    }
    return rows;
  }

  /** Call it once {@code intent} has its {@code version}, in the order of the versions. */
  void recordCommit(OpenIntent intent, long version, List<LockedRow> writtenRows) {
    if (!writtenRows.isEmpty()) {
      addRows(version, writtenRows);
    }
    releaseLocks(intent);
  }

  private synchronized void addRows(long version, List<LockedRow> rows) {
    long nowNanos = scheduler.getNanos();
    for (LockedRow row : rows) {
      WrittenRow written = new WrittenRow(row.toBuilder().setVersion(version).build(), nowNanos);
      WrittenRow replaced = rowsByLock.putLast(row.getLock(), written);
      rowBytes += written.getHeapBytes() - (replaced == null ? 0 : replaced.getHeapBytes());
    }
    for (Iterator<WrittenRow> oldestFirst = rowsByLock.values().iterator();
        oldestFirst.hasNext(); ) {
      WrittenRow oldest = oldestFirst.next();
      if (rowBytes <= MAX_ROW_BYTES
          && !scheduler.hasElapsed(oldest.writtenAtNanos(), MAX_ROW_AGE)) {
        return;
      }
      rowBytes -= oldest.getHeapBytes();
      oldestFirst.remove();
    }
  }

  void releaseLocks(OpenIntent intent) {
    Ticket ticket = ticketsByIntent.remove(intent);
    if (ticket != null) {
      synchronized (this) {
        ticket.locks.forEach(lock -> lastTicketsByLock.remove(lock, ticket));
      }
      ticket.release.complete(true);
    }
  }
}
