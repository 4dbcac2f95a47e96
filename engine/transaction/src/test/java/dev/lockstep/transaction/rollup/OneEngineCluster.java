package dev.lockstep.transaction.rollup;

import dev.lockstep.executor.expression.Expression.Call;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.query.fragment.FragmentCluster;
import dev.lockstep.query.fragment.FragmentRequest;
import dev.lockstep.query.fragment.FragmentResult;
import java.util.List;
import java.util.concurrent.Semaphore;

/** Three nodes that are all {@code engine}. If {@code isSharded}, each has a range of tenants. */
record OneEngineCluster(QueryEngine engine, QueryContext context, boolean isSharded)
    implements FragmentCluster {
  @Override
  public String getOwnName() {
    return "a";
  }

  @Override
  public List<String> listNodes() {
    return List.of("a", "b", "c");
  }

  @Override
  public List<Shard> listShards(Table table) {
    int keyId = table.getSchema().findColumn("tenant").orElseThrow().id();
    Value splitPoint = Value.ofLong(1);
    return isSharded
        ? List.of(
            new Shard(new Filter.IsNull(keyId), List.of("a")),
            new Shard(new Filter.Range(keyId, null, false, splitPoint, false), List.of("b")),
            new Shard(new Filter.Range(keyId, splitPoint, true, null, false), List.of("c")))
        : List.of();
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
    return new Call() {
      @Override
      public FragmentResult pollResult() {
        return engine.computeFragment(context, request);
      }

      @Override
      public void close() {}
    };
  }
}
