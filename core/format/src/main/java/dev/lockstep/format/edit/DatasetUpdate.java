package dev.lockstep.format.edit;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.lockstep.format.Messages;
import dev.lockstep.format.pack.NodeBatch;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.proto.RootProtos;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.schema.TableName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one pack changed in one dataset: all that a follower needs to read the new version.
 *
 * @param key the normalized name of the dataset
 * @param dataset null if it was dropped
 * @param changedTables the tables whose files or schemas changed; some may no longer exist
 */
public record DatasetUpdate(
    String key, @Nullable Dataset dataset, NodeBatch nodes, List<TableName> changedTables) {
  public DatasetUpdate {
    changedTables = List.copyOf(changedTables);
  }

  public ByteString toBytes() {
    var proto =
        RootProtos.DatasetUpdate.newBuilder()
            .setKey(key)
            .setNodes(nodes.toProto())
            .addAllChangedTables(Lists.transform(changedTables, TableName::toProto));
    if (dataset != null) {
      proto
          .setExists(true)
          .setName(dataset.name())
          .addAllRelations(NodeRef.encode(dataset.relations()));
    }
    return proto.build().toByteString();
  }

  public static DatasetUpdate fromBytes(ByteString bytes) {
    var proto = Messages.parseWithoutCopying(RootProtos.DatasetUpdate.parser(), bytes);
    return new DatasetUpdate(
        proto.getKey(),
        proto.getExists()
            ? new Dataset(proto.getName(), NodeRef.decode(proto.getRelationsList()))
            : null,
        NodeBatch.fromProto(proto.getNodes()),
        Lists.transform(proto.getChangedTablesList(), TableName::fromProto));
  }
}
