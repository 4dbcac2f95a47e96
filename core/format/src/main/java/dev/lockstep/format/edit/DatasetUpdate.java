package dev.lockstep.format.edit;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.lockstep.format.Messages;
import dev.lockstep.format.pack.CompactRefs;
import dev.lockstep.format.pack.Node;
import dev.lockstep.format.pack.NodeBatch;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.proto.RootProtos;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.schema.TableName;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
            .setNodeRefs(CompactRefs.encodeRefs(nodes.nodes().keySet()))
            .setSupersededRefs(CompactRefs.encodeRefs(nodes.superseded()))
            .addAllChangedTables(Lists.transform(changedTables, TableName::toProto));
    nodes.nodes().values().forEach(node -> proto.addNodes(node.toBytes()));
    if (dataset != null) {
      proto
          .setExists(true)
          .setName(dataset.name())
          .addAllRelations(NodeRef.encode(dataset.relations()));
    }
    return proto.build().toByteString();
  }

  public static DatasetUpdate fromBytes(ByteString bytes) {
    var proto = Messages.parse(RootProtos.DatasetUpdate.parser(), bytes);
    Map<NodeRef, Node> nodes = new LinkedHashMap<>();
    Iterator<ByteString> contents = proto.getNodesList().iterator();
    CompactRefs.decodeRefs(proto.getNodeRefs())
        .forEach(ref -> nodes.put(ref, Node.parse(ref, contents.next())));
    return new DatasetUpdate(
        proto.getKey(),
        proto.getExists()
            ? new Dataset(proto.getName(), NodeRef.decode(proto.getRelationsList()))
            : null,
        new NodeBatch(nodes, CompactRefs.decodeRefs(proto.getSupersededRefs())),
        Lists.transform(proto.getChangedTablesList(), TableName::fromProto));
  }
}
