package dev.lockstep.server.query;

import com.google.protobuf.ByteString;
import dev.lockstep.cluster.rpc.RpcClient;
import dev.lockstep.cluster.rpc.RpcMethod;
import dev.lockstep.cluster.rpc.RpcMethod.Codec;
import dev.lockstep.cluster.rpc.RpcServer;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.pack.Node;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.format.pack.NodeFetcher;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.server.proto.MetadataAnswer;
import dev.lockstep.server.proto.MetadataRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the metadata of one fragment from its coordinator, which has just read it too. A worker
 * follows no commits, so each level would otherwise cost every worker a request to the store.
 * Thread-safe.
 */
final class CoordinatorMetadata implements NodeReader, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CoordinatorMetadata.class);
  private static final RpcMethod<MetadataRequest, MetadataAnswer> READ_CACHED_NODES =
      new RpcMethod<>(
          "ReadCachedNodes",
          Codec.forMessage(MetadataRequest.parser()),
          Codec.forMessage(MetadataAnswer.parser()));
  private static final Duration TIMEOUT = Duration.ofMillis(250);
  private static final int MAX_ANSWER_BYTES = 1 << 20;

  private final NodeCache cache;
  private final RpcClient rpcClient;
  private final String address;
  private final LongAdder receivedCount;

  /** Cached tables keep their reader after the fragment has ended. */
  private volatile boolean isClosed;

  CoordinatorMetadata(
      NodeCache cache, RpcClient rpcClient, String address, LongAdder receivedCount) {
    this.cache = cache;
    this.rpcClient = rpcClient;
    this.address = address;
    this.receivedCount = receivedCount;
  }

  static void register(RpcServer rpcServer, NodeCache cache) {
    rpcServer.registerMethod(READ_CACHED_NODES, request -> findNodes(cache, request));
  }

  private static MetadataAnswer findNodes(NodeCache cache, MetadataRequest request) {
    MetadataAnswer.Builder answer = MetadataAnswer.newBuilder();
    long byteCount = 0;
    for (NodeRef ref : NodeRef.decodeAll(request.getRefsList())) {
      Node node = byteCount + ref.length() > MAX_ANSWER_BYTES ? null : cache.findCached(ref);
      answer.addNodes(node == null ? ByteString.EMPTY : node.toBytes());
      byteCount += node == null ? 0 : ref.length();
    }
    return answer.build();
  }

  @Override
  public List<Node> readNodes(List<NodeRef> refs) {
    return isClosed
        ? cache.readNodes(refs)
        : cache.readNodes(
            refs, missing -> NodeFetcher.fillMissing(missing, requestNodes(missing)::get, cache));
  }

  /** After one failure, the store serves the rest of the fragment. */
  private Map<NodeRef, Node> requestNodes(List<NodeRef> refs) {
    Map<NodeRef, Node> nodes = new HashMap<>();
    try {
      MetadataRequest request =
          MetadataRequest.newBuilder().addAllRefs(NodeRef.encodeAll(refs)).build();
      List<ByteString> contents =
          rpcClient.call(address, READ_CACHED_NODES, request, TIMEOUT, TIMEOUT).getNodesList();
      for (int index = 0; index < refs.size(); index++) {
        if (!contents.get(index).isEmpty()) {
          nodes.put(refs.get(index), Node.parse(refs.get(index), contents.get(index)));
        }
      }
    } catch (LockstepException e) {
      LOG.debug("the coordinator at address={} sent no metadata", address, e);
      close();
    }
    receivedCount.add(nodes.size());
    return nodes;
  }

  @Override
  public NodeReader getCachedOnlyReader() {
    return cache.getCachedOnlyReader();
  }

  @Override
  public void close() {
    isClosed = true;
  }
}
