package dev.lockstep.format.branch;

import com.google.protobuf.ByteString;
import dev.lockstep.format.Messages;
import dev.lockstep.format.pack.NodeCodec;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.proto.BranchProtos;
import dev.lockstep.format.root.Snapshot;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The branches and reverts of one version.
 *
 * @param branches a {@link Branch#TREE}
 * @param reverts a {@link Revert#TREE}
 */
public record BranchIndex(@Nullable NodeRef branches, @Nullable NodeRef reverts) {
  public static final BranchIndex EMPTY = new BranchIndex(null, null);

  public static final NodeCodec<BranchIndex> CODEC =
      new NodeCodec<>() {
        @Override
        public ByteString encode(BranchIndex index, List<NodeRef> children) {
          Optional.ofNullable(index.branches).ifPresent(children::add);
          Optional.ofNullable(index.reverts).ifPresent(children::add);
          return BranchProtos.BranchIndex.newBuilder()
              .setHasBranches(index.branches != null)
              .build()
              .toByteString();
        }

        @Override
        public BranchIndex decode(ByteString payload, Iterator<NodeRef> children) {
          var proto = Messages.parse(BranchProtos.BranchIndex.parser(), payload);
          return new BranchIndex(
              proto.getHasBranches() ? children.next() : null,
              children.hasNext() ? children.next() : null);
        }
      };

  public static BranchIndex read(NodeReader reader, @Nullable NodeRef ref) {
    return ref == null ? EMPTY : reader.read(ref, CODEC);
  }

  public static BranchIndex read(Snapshot snapshot) {
    return read(snapshot.getReader(), snapshot.getRootManifest().branchIndex());
  }
}
