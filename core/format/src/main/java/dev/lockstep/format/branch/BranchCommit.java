package dev.lockstep.format.branch;

import com.google.protobuf.ByteString;
import dev.lockstep.format.Messages;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.pack.NodeCodec;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.proto.BranchProtos;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.tree.Tree;
import dev.lockstep.format.tree.TreeType;
import java.util.Iterator;
import java.util.List;

/**
 * One commit to a branch.
 *
 * @param version the version that added it, under which the ledger knows its objects
 * @param changeSet its changes, and what it read on the branch
 */
public record BranchCommit(long version, ChangeSet changeSet) {
  public static final NodeCodec<BranchCommit> CODEC =
      NodeCodec.ofLeaf(BranchCommit::toBytes, BranchCommit::fromBytes);

  /** References to commits by version. Each has its own node, which is written once. */
  public static final Tree<NodeRef, TreeType.NoSummary> TREE =
      Tree.createForAscendingKeys(
          TreeType.withoutSummary(
              64,
              new NodeCodec<>() {
                @Override
                public ByteString encode(NodeRef commit, List<NodeRef> children) {
                  children.add(commit);
                  return ByteString.EMPTY;
                }

                @Override
                public NodeRef decode(ByteString payload, Iterator<NodeRef> children) {
                  return children.next();
                }
              }));

  /** Returns the contents that it adds, as entries without a sequence. */
  public List<FileEntry> listEntries() {
    return changeSet.changes().stream()
        .flatMap(change -> change.listContents().stream())
        .map(content -> new FileEntry(0, 0, 0, version, content))
        .toList();
  }

  private ByteString toBytes() {
    return BranchProtos.BranchCommit.newBuilder()
        .setVersion(version)
        .setChangeSet(changeSet.toBytes())
        .build()
        .toByteString();
  }

  private static BranchCommit fromBytes(ByteString bytes) {
    var proto = Messages.parse(BranchProtos.BranchCommit.parser(), bytes);
    return new BranchCommit(proto.getVersion(), ChangeSet.fromBytes(proto.getChangeSet()));
  }
}
