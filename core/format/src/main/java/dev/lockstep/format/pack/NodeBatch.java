package dev.lockstep.format.pack;

import com.google.common.collect.Lists;
import dev.lockstep.format.proto.PackProtos;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * New nodes, and the nodes that they supersede. It takes ownership of {@code decodedNodes}.
 *
 * @param decodedNodes nodes whose decoded form a cache should keep; they are not sent
 */
public record NodeBatch(
    List<NodeSegment> segments, Map<NodeRef, Node> decodedNodes, List<NodeRef> superseded) {
  public NodeBatch {
    segments = List.copyOf(segments);
    decodedNodes = Collections.unmodifiableMap(decodedNodes);
    superseded = List.copyOf(superseded);
  }

  public NodeBatch(Map<NodeRef, Node> decodedNodes, List<NodeRef> superseded) {
    this(List.of(), decodedNodes, superseded);
  }

  /** Creates an object for each node of the segments, in the order of writing. */
  public Map<NodeRef, Node> listNodes() {
    Map<NodeRef, Node> nodes = new LinkedHashMap<>();
    for (NodeSegment segment : segments) {
      for (int index = 0; index < segment.getNodeCount(); index++) {
        nodes.put(segment.createKey(index), segment.getView(index));
      }
    }
    return nodes;
  }

  public PackProtos.NodeBatch toProto() {
    return PackProtos.NodeBatch.newBuilder()
        .addAllSegments(Lists.transform(segments, NodeSegment::toProto))
        .setSupersededRefs(CompactRefs.encodeRefs(superseded))
        .build();
  }

  /** Verifies nothing: a node is checked against its reference when it is read. */
  public static NodeBatch fromProto(PackProtos.NodeBatch proto) {
    return new NodeBatch(
        Lists.transform(proto.getSegmentsList(), NodeSegment::fromProto),
        Map.of(),
        CompactRefs.decodeRefs(proto.getSupersededRefs()));
  }
}
