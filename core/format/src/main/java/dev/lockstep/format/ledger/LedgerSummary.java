package dev.lockstep.format.ledger;

import com.google.protobuf.ByteString;
import dev.lockstep.format.Messages;
import dev.lockstep.format.pack.NodeCodec;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.format.proto.RootProtos;

/**
 * What a subtree of the ledger holds. The last four fields cover objects whose nodes are in use. A
 * minimum over no object is {@link NodeRef#NONE}.
 */
public record LedgerSummary(
    long objectCount,
    long minDroppedVersion,
    long oldestPack,
    long oldestCheckpoint,
    long checkpointBytes,
    long oldestPackWithFiles) {
  private static final long NONE = NodeRef.NONE;

  static final NodeCodec<LedgerSummary> CODEC =
      NodeCodec.ofLeaf(LedgerSummary::toBytes, LedgerSummary::fromBytes);

  static LedgerSummary of(ObjectRecord object) {
    if (object.isDropped()) {
      return new LedgerSummary(1, object.droppedVersion(), NONE, NONE, 0, NONE);
    }
    PackId pack = object.hasReleasedNodes() ? null : object.findPackId().orElse(null);
    return new LedgerSummary(
        1,
        NONE,
        pack == null || pack.checkpoint() ? NONE : pack.sequence(),
        pack != null && pack.checkpoint() ? pack.sequence() : NONE,
        object.checkpointBytes(),
        pack != null && object.hasFiles() ? pack.sequence() : NONE);
  }

  LedgerSummary merge(LedgerSummary other) {
    return new LedgerSummary(
        objectCount + other.objectCount,
        Math.min(minDroppedVersion, other.minDroppedVersion),
        Math.min(oldestPack, other.oldestPack),
        Math.min(oldestCheckpoint, other.oldestCheckpoint),
        checkpointBytes + other.checkpointBytes,
        Math.min(oldestPackWithFiles, other.oldestPackWithFiles));
  }

  /**
   * Returns whether a metadata object that is not yet dropped is older than everything under {@code
   * head}.
   */
  public boolean hasUnreferencedPack(NodeRef head) {
    return oldestPack < head.oldestPack() || oldestCheckpoint < head.oldestCheckpoint();
  }

  private ByteString toBytes() {
    var proto =
        RootProtos.LedgerSummary.newBuilder()
            .setObjectCount(objectCount)
            .setCheckpointBytes(checkpointBytes);
    if (minDroppedVersion != NONE) {
      proto.setMinDroppedVersion(minDroppedVersion);
    }
    if (oldestPack != NONE) {
      proto.setOldestPack(oldestPack);
    }
    if (oldestCheckpoint != NONE) {
      proto.setOldestCheckpoint(oldestCheckpoint);
    }
    if (oldestPackWithFiles != NONE) {
      proto.setOldestPackWithFiles(oldestPackWithFiles);
    }
    return proto.build().toByteString();
  }

  private static LedgerSummary fromBytes(ByteString bytes) {
    var proto = Messages.parse(RootProtos.LedgerSummary.parser(), bytes);
    return new LedgerSummary(
        proto.getObjectCount(),
        proto.hasMinDroppedVersion() ? proto.getMinDroppedVersion() : NONE,
        proto.hasOldestPack() ? proto.getOldestPack() : NONE,
        proto.hasOldestCheckpoint() ? proto.getOldestCheckpoint() : NONE,
        proto.getCheckpointBytes(),
        proto.hasOldestPackWithFiles() ? proto.getOldestPackWithFiles() : NONE);
  }
}
