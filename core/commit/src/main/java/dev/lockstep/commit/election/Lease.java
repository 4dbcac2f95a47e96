package dev.lockstep.commit.election;

import com.google.protobuf.ByteString;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Entry;
import dev.lockstep.catalog.Operation;
import dev.lockstep.catalog.Revision;
import dev.lockstep.commit.proto.CommitProtos.LeaseRecord;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.Messages;
import java.util.List;
import java.util.Optional;

/**
 * The right to sequence commits during one epoch. It does not expire: it ends when another epoch
 * replaces it, and every catalog write of its holder is conditional on that not having happened.
 */
public record Lease(long epoch, NodeIdentity holder, Revision revision) {
  static final String PATH = "/sequencer";

  /** The holder in a new or restored catalog. */
  private static final NodeIdentity NO_HOLDER = new NodeIdentity("", "");

  /** Returns the operations that let any node take the epoch after {@code epoch} at once. */
  public static List<Operation> createInitialEntries(long epoch) {
    return List.of(
        new Operation.Create(PATH, encodeValue(epoch, NO_HOLDER)),
        new Operation.Create(Heartbeat.PATH, Heartbeat.RELEASED));
  }

  /** Reads the current lease linearizably. */
  public static Lease readLatest(Catalog catalog) {
    return fromEntry(catalog.read(PATH));
  }

  /** Returns the condition that makes a transaction fail once this lease has been replaced. */
  public Operation createFence() {
    return new Operation.Check(PATH, revision);
  }

  /** Returns the operation that fails all later transactions of this lease's holder. */
  public Operation createRevocation() {
    return new Operation.Update(PATH, revision, encodeValue(epoch, NO_HOLDER));
  }

  public boolean hasHolder() {
    return !holder.equals(NO_HOLDER);
  }

  static Lease fromEntry(Optional<Entry> optionalEntry) {
    Entry entry =
        optionalEntry.orElseThrow(
            () -> new LockstepException(ErrorCode.UNAVAILABLE, "the catalog has no " + PATH));
    LeaseRecord proto = Messages.parse(LeaseRecord.parser(), entry.value());
    return new Lease(
        proto.getEpoch(),
        new NodeIdentity(proto.getNodeName(), proto.getAddress()),
        entry.revision());
  }

  static ByteString encodeValue(long epoch, NodeIdentity holder) {
    return LeaseRecord.newBuilder()
        .setEpoch(epoch)
        .setNodeName(holder.name())
        .setAddress(holder.address())
        .build()
        .toByteString();
  }
}
