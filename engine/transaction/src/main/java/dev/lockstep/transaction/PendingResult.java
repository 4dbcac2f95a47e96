package dev.lockstep.transaction;

import com.google.protobuf.ByteString;
import dev.lockstep.format.Messages;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.ReadSet;
import dev.lockstep.format.proto.ChangeProtos;
import java.time.Instant;
import java.util.List;

/**
 * The changes of one pending operation, the reads and clone sources so far, and the value of {@code
 * now()}.
 */
record PendingResult(
    List<Change> changes, ReadSet readSet, List<Long> cloneSourceIds, Instant now) {
  ByteString toBytes() {
    return ChangeProtos.PendingResult.newBuilder()
        .setChangeSet(new ChangeSet(changes, readSet, /* message= */ "").toBytes())
        .addAllCloneSourceIds(cloneSourceIds)
        .setNowSeconds(now.getEpochSecond())
        .setNowNanos(now.getNano())
        .build()
        .toByteString();
  }

  static PendingResult fromBytes(ByteString bytes) {
    var proto = Messages.parse(ChangeProtos.PendingResult.parser(), bytes);
    ChangeSet stored = ChangeSet.fromBytes(proto.getChangeSet());
    return new PendingResult(
        stored.changes(),
        stored.readSet(),
        proto.getCloneSourceIdsList(),
        Instant.ofEpochSecond(proto.getNowSeconds(), proto.getNowNanos()));
  }
}
