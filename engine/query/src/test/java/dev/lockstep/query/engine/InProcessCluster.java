package dev.lockstep.query.engine;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.executor.expression.Expression.Call;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.query.fragment.FragmentCluster;
import dev.lockstep.query.fragment.FragmentRequest;
import dev.lockstep.query.fragment.FragmentResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;

/** Nodes that are engines in this process, and that compute a fragment when it is first polled. */
final class InProcessCluster implements FragmentCluster {
  static final String COORDINATOR = "node-0";

  /** The names of the nodes that were called, in order. */
  final List<String> calledNodes = new ArrayList<>();

  final Map<String, ErrorCode> errorsByNode = new HashMap<>();
  final Set<String> frozenNodes = new HashSet<>();
  final Map<String, QueryContext> contextsByNode = new HashMap<>();
  int openCallCount;

  private final QueryEngine worker;
  private final QueryContext context;
  private final int nodeCount;
  private String keyName = "";
  private long[] splitPoints = {};

  InProcessCluster(QueryEngine worker, QueryContext context, int nodeCount) {
    this.worker = worker;
    this.context = context;
    this.nodeCount = nodeCount;
  }

  QueryContext createCoordinatorContext() {
    return context.toBuilder().setFragmentCluster(this).build();
  }

  @Override
  public String getOwnName() {
    return COORDINATOR;
  }

  @Override
  public List<String> listNodes() {
    return IntStream.range(0, nodeCount).mapToObj(index -> "node-" + index).toList();
  }

  @Override
  public List<Shard> listShards(Table table) {
    Column key = table.getSchema().findColumn(keyName).orElse(null);
    List<Shard> shards = new ArrayList<>();
    for (int index = 0; key != null && index <= splitPoints.length; index++) {
      Value lower = index == 0 ? null : Value.ofLong(splitPoints[index - 1]);
      Value upper = index == splitPoints.length ? null : Value.ofLong(splitPoints[index]);
      Filter range = new Filter.Range(key.id(), lower, true, upper, false);
      shards.add(
          index == 0
              ? new Shard(
                  Filter.or(List.of(range, new Filter.IsNull(key.id()))), List.of(COORDINATOR))
              : new Shard(range, listNodes().subList(index, index + 2)));
    }
    return shards;
  }

  /** Shard 0 is on the coordinator, and each other has the node of its index and the next. */
  void divideTables(String newKeyName, long... newSplitPoints) {
    keyName = newKeyName;
    splitPoints = newSplitPoints.clone();
  }

  @Override
  public boolean isResponsive(String node) {
    return true;
  }

  @Override
  public boolean hasConfirmedVersion() {
    return true;
  }

  @Override
  public Call startCall(String node, FragmentRequest request, Semaphore events) {
    calledNodes.add(node);
    openCallCount++;
    return new Call() {
      @Override
      public FragmentResult pollResult() {
        if (errorsByNode.containsKey(node)) {
          throw new LockstepException(errorsByNode.get(node), "injected failure of " + node);
        }
        return frozenNodes.contains(node)
            ? null
            : worker.computeFragment(contextsByNode.getOrDefault(node, context), request);
      }

      @Override
      public void close() {
        openCallCount--;
      }
    };
  }
}
