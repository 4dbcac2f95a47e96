package dev.lockstep.format.change;

import dev.lockstep.format.Messages;
import dev.lockstep.format.branch.BranchCheck;
import dev.lockstep.format.branch.BranchId;
import dev.lockstep.format.proto.BranchProtos;
import java.time.Duration;

/** The stored form of a {@link BranchChange}. */
final class BranchChangeCodec {
  private BranchChangeCodec() {}

  static BranchProtos.BranchChange encode(BranchChange change) {
    var proto = BranchProtos.BranchChange.newBuilder();
    switch (change) {
      case BranchChange.CreateBranch(String name, Duration lifetime) ->
          proto.getCreateBuilder().setName(name).setLifetimeMillis(lifetime.toMillis());
      case BranchChange.DropBranch(BranchId branch) -> proto.setDrop(branch.toProto());
      case BranchChange.WriteBranch write ->
          proto
              .getWriteBuilder()
              .setBranch(write.branch().toProto())
              .setReadVersion(write.readVersion())
              .addAllReadTableIds(write.readTableIds())
              .setChangeSet(write.commit().toBytes());
      case BranchChange.CheckBranch(BranchId branch, long lastVersion, BranchCheck check) ->
          proto
              .getCheckBuilder()
              .setBranch(branch.toProto())
              .setLastVersion(lastVersion)
              .setCheck(check.toProto());
      case BranchChange.PublishBranch(BranchId branch, long lastVersion, var objectVersions) ->
          proto
              .getPublishBuilder()
              .setBranch(branch.toProto())
              .setLastVersion(lastVersion)
              .putAllObjectVersionsByKey(objectVersions);
      case BranchChange.MarkReverted(long version) -> proto.setRevertedVersion(version);
    }
    return proto.build();
  }

  static BranchChange decode(BranchProtos.BranchChange proto) {
    return switch (proto.getKindCase()) {
      case CREATE ->
          new BranchChange.CreateBranch(
              proto.getCreate().getName(),
              Duration.ofMillis(proto.getCreate().getLifetimeMillis()));
      case DROP -> new BranchChange.DropBranch(BranchId.fromProto(proto.getDrop()));
      case WRITE ->
          new BranchChange.WriteBranch(
              BranchId.fromProto(proto.getWrite().getBranch()),
              proto.getWrite().getReadVersion(),
              proto.getWrite().getReadTableIdsList(),
              ChangeSet.fromBytes(proto.getWrite().getChangeSet()));
      case CHECK ->
          new BranchChange.CheckBranch(
              BranchId.fromProto(proto.getCheck().getBranch()),
              proto.getCheck().getLastVersion(),
              BranchCheck.fromProto(proto.getCheck().getCheck()));
      case PUBLISH ->
          new BranchChange.PublishBranch(
              BranchId.fromProto(proto.getPublish().getBranch()),
              proto.getPublish().getLastVersion(),
              proto.getPublish().getObjectVersionsByKeyMap());
      case REVERTED_VERSION -> new BranchChange.MarkReverted(proto.getRevertedVersion());
      case KIND_NOT_SET -> throw Messages.createUnknownKindError("BranchChange");
    };
  }
}
