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
import org.jspecify.annotations.Nullable;

/** One version of the warehouse. Through {@code datasets} it pins one version of every table. */
public record RootManifest(CommitInfo commit, @Nullable NodeRef datasets) {
  public static final NodeCodec<RootManifest> CODEC =
      new NodeCodec<>() {
        @Override
        public ByteString encode(RootManifest root, List<NodeRef> children) {
          if (root.datasets != null) {
            children.add(root.datasets);
          }
          CommitInfo commit = root.commit;
          var proto =
              RootProtos.RootManifest.newBuilder()
                  .setVersion(commit.version())
                  .setTimestampMicros(Timestamps.toMicros(commit.timestamp()))
                  .setKey(commit.key())
                  .setMessage(commit.message())
                  .setMaintenance(commit.maintenance());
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
          return new RootManifest(
              new CommitInfo(
                  proto.getVersion(),
                  Timestamps.toInstant(proto.getTimestampMicros()),
                  proto.getKey(),
                  proto.getMessage(),
                  proto.getMaintenance(),
                  changedTables),
              children.hasNext() ? children.next() : null);
        }
      };
}
