package dev.lockstep.commit.sequencer.intent;

import dev.lockstep.commit.proto.CommitProtos.OpenTicket;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Keeps a late copy of a request from opening an attempt whose id the writer has chosen, after the
 * writer has been told its fate. It remembers the latest ids. A request carries a ticket from
 * before its first copy, and is refused once an id that was added since then has been forgotten.
 * See journal/one-request-commits.md. Not thread-safe.
 */
final class UsedAttemptIds {
  enum Use {
    /** The attempt was open, and is not any more. */
    CLOSED,

    /** A submit has not opened it, and so no copy of that submit may. */
    SUBMIT_DECLINED
  }

  private record UsedId(String attemptId, Use use) {}

  /** Three seconds of 5,000 commits a second. A writer with an older ticket needs more requests. */
  static final int MAX_COUNT = 16_384;

  private final long epoch;
  private final SequencedSet<UsedId> ids = new LinkedHashSet<>();
  private long forgottenCount;

  UsedAttemptIds(long epoch) {
    this.epoch = epoch;
  }

  OpenTicket createTicket() {
    return OpenTicket.newBuilder()
        .setEpoch(epoch)
        .setUsedIdCount(forgottenCount + ids.size())
        .build();
  }

  boolean isValid(OpenTicket ticket) {
    return ticket.getEpoch() == epoch && ticket.getUsedIdCount() >= forgottenCount;
  }

  boolean contains(String attemptId, Use use) {
    return ids.contains(new UsedId(attemptId, use));
  }

  void add(String attemptId, Use use) {
    if (ids.add(new UsedId(attemptId, use)) && ids.size() > MAX_COUNT) {
      ids.removeFirst();
      forgottenCount++;
    }
  }
}
