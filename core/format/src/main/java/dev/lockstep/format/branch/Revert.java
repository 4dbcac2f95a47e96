package dev.lockstep.format.branch;

import com.google.protobuf.ByteString;
import dev.lockstep.format.Messages;
import dev.lockstep.format.pack.NodeCodec;
import dev.lockstep.format.proto.BranchProtos;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.tree.Tree;
import dev.lockstep.format.tree.TreeType;
import java.util.List;

/** Records that the commit {@code revertingVersion} has undone that of {@code version}. */
public record Revert(long version, long revertingVersion) {
  public static final Tree<Revert, TreeType.NoSummary> TREE =
      new Tree<>(
          TreeType.withoutSummary(128, NodeCodec.ofLeaf(Revert::toBytes, Revert::fromBytes)));

  /** Returns the reverts of retained versions, and of some expired ones. */
  public static List<Revert> listReverts(Snapshot snapshot) {
    return TREE.listRange(
        snapshot.getReader(),
        BranchIndex.read(snapshot).reverts(),
        ByteString.EMPTY,
        /* toKey= */ null,
        Integer.MAX_VALUE);
  }

  private ByteString toBytes() {
    return BranchProtos.Revert.newBuilder()
        .setVersion(version)
        .setRevertingVersion(revertingVersion)
        .build()
        .toByteString();
  }

  private static Revert fromBytes(ByteString bytes) {
    var proto = Messages.parse(BranchProtos.Revert.parser(), bytes);
    return new Revert(proto.getVersion(), proto.getRevertingVersion());
  }
}
