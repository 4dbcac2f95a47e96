package dev.lockstep.format.ledger;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.format.pack.PackId;
import dev.lockstep.format.proto.RootProtos;
import java.util.Optional;

/**
 * One owned object. Versions from {@code firstVersion} up to, but excluding, {@code droppedVersion}
 * may need it.
 *
 * @param referenceCount the file entries that use the object, plus 1 while the head may use its
 *     nodes
 * @param droppedVersion the version at which {@code referenceCount} fell to zero, else 0
 * @param checkpointBytes the size of a checkpoint; 0 for other objects
 * @param hasFiles whether this is a metadata pack that also holds data files
 * @param hasReleasedNodes whether the nodes of such a pack no longer count as a reference
 */
public record ObjectRecord(
    String objectKey,
    long firstVersion,
    long referenceCount,
    long droppedVersion,
    long checkpointBytes,
    boolean hasFiles,
    boolean hasReleasedNodes) {
  public ObjectRecord {
    checkArgument(
        referenceCount >= 0 && (referenceCount == 0) == (droppedVersion > 0),
        "inconsistent ledger record for %s: referenceCount=%s, droppedVersion=%s",
        objectKey,
        referenceCount,
        droppedVersion);
  }

  public ObjectRecord(
      String objectKey,
      long firstVersion,
      long referenceCount,
      long droppedVersion,
      long checkpointBytes) {
    this(objectKey, firstVersion, referenceCount, droppedVersion, checkpointBytes, false, false);
  }

  public boolean isDropped() {
    return referenceCount == 0;
  }

  /** Returns the id of a metadata object, or empty for a data object. */
  public Optional<PackId> findPackId() {
    return PackId.parse(objectKey);
  }

  /** Returns this record after {@code delta} references were added at {@code version}. */
  ObjectRecord addReferences(int delta, long version) {
    long count = referenceCount + delta;
    return new ObjectRecord(
        objectKey,
        firstVersion,
        count,
        count == 0 ? version : 0,
        checkpointBytes,
        hasFiles,
        hasReleasedNodes);
  }

  /** Returns this record after the head has stopped using the object's nodes at {@code version}. */
  ObjectRecord releaseNodes(long version) {
    return new ObjectRecord(
            objectKey,
            firstVersion,
            referenceCount,
            0,
            checkpointBytes,
            hasFiles,
            /* hasReleasedNodes= */ hasFiles)
        .addReferences(-1, version);
  }

  public RootProtos.ObjectRecord toProto() {
    var proto =
        RootProtos.ObjectRecord.newBuilder()
            .setFirstVersion(firstVersion)
            .setReferenceCount(referenceCount)
            .setDroppedVersion(droppedVersion)
            .setCheckpointBytes(checkpointBytes)
            .setHasFiles(hasFiles)
            .setHasReleasedNodes(hasReleasedNodes);
    findPackId()
        .ifPresentOrElse(
            pack ->
                proto
                    .getPackBuilder()
                    .setCheckpoint(pack.checkpoint())
                    .setEpoch(pack.epoch())
                    .setSequence(pack.sequence()),
            () -> proto.setDataKey(objectKey));
    return proto.build();
  }

  public static ObjectRecord fromProto(RootProtos.ObjectRecord proto) {
    var pack = proto.getPack();
    return new ObjectRecord(
        proto.hasPack()
            ? new PackId(pack.getCheckpoint(), pack.getEpoch(), pack.getSequence()).getObjectKey()
            : proto.getDataKey(),
        proto.getFirstVersion(),
        proto.getReferenceCount(),
        proto.getDroppedVersion(),
        proto.getCheckpointBytes(),
        proto.getHasFiles(),
        proto.getHasReleasedNodes());
  }
}
