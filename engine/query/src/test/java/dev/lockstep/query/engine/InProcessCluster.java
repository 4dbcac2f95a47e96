package dev.lockstep.query.engine;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.executor.expression.Expression.Call;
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
