package dev.lockstep.format.root;

import com.google.protobuf.ByteString;
import dev.lockstep.format.Messages;
import dev.lockstep.format.pack.NodeCodec;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.proto.RootProtos;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.Timestamps;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One version of the warehouse. Through {@code datasets} it pins one version of every table.
 *
 * @param branchIndex a {@link dev.lockstep.format.branch.BranchIndex}, unless that would be empty
 */
public record RootManifest(
    CommitInfo commit, @Nullable NodeRef datasets, @Nullable NodeRef branchIndex) {
  public static final NodeCodec<RootManifest> CODEC =
      new NodeCodec<>() {
        @Override
        public ByteString encode(RootManifest root, List<NodeRef> children) {
          if (root.datasets != null) {
            children.add(root.datasets);
          }
          if (root.branchIndex != null) {
            children.add(root.branchIndex);
          }
          CommitInfo commit = root.commit;
          var proto =
              RootProtos.RootManifest.newBuilder()
                  .setVersion(commit.version())
                  .setTimestampMicros(Timestamps.toMicros(commit.timestamp()))
                  .setKey(commit.key())
                  .setMessage(commit.message())
                  .setMaintenance(commit.maintenance())
                  .setHasBranchIndex(root.branchIndex != null);
          Map<String, RootProtos.RootManifest.ChangedTables.Builder> byDataset = new HashMap<>();
          for (TableName table : commit.changedTables()) {
            byDataset
                .computeIfAbsent(
                    table.dataset(), dataset -> proto.addChangedTablesBuilder().setDataset(dataset))
                .addNames(table.name());
          }
          return proto.build().toByteString();
        }

        @Override
        public RootManifest decode(ByteString payload, Iterator<NodeRef> children) {
          var proto = Messages.parse(RootProtos.RootManifest.parser(), payload);
          List<TableName> changedTables =
              proto.getChangedTablesList().stream()
                  .flatMap(
                      tables ->
                          tables.getNamesList().stream()
                              .map(name -> new TableName(tables.getDataset(), name)))
                  .toList();
          NodeRef first = children.hasNext() ? children.next() : null;
          NodeRef last = children.hasNext() ? children.next() : first;
          boolean hasOnlyBranchIndex = proto.getHasBranchIndex() && Objects.equals(first, last);
          return new RootManifest(
              new CommitInfo(
                  proto.getVersion(),
                  Timestamps.toInstant(proto.getTimestampMicros()),
                  proto.getKey(),
                  proto.getMessage(),
                  proto.getMaintenance(),
                  changedTables),
              hasOnlyBranchIndex ? null : first,
              proto.getHasBranchIndex() ? last : null);
        }
      };
}
