package dev.lockstep.server;

import com.google.protobuf.BoolValue;
import dev.lockstep.cluster.rpc.RpcClient;
import dev.lockstep.cluster.rpc.RpcMethod;
import dev.lockstep.cluster.rpc.RpcMethod.Codec;
import dev.lockstep.cluster.rpc.RpcServer;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.maintenance.MergeHelper;
import dev.lockstep.server.proto.DelegatedMerge;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Delegates merges to the node at {@code rpcAddress}. */
record RemoteMergeHelper(RpcClient rpcClient, String rpcAddress) implements MergeHelper {
  private static final Logger LOG = LoggerFactory.getLogger(RemoteMergeHelper.class);

  private static final RpcMethod<DelegatedMerge, BoolValue> RUN_MERGE =
      new RpcMethod<>(
          "RunMerge",
          Codec.forMessage(DelegatedMerge.parser()),
          Codec.forMessage(BoolValue.parser()));

  /**
   * Several times the largest merge on a one-core node. Deletes on its inputs stay pending this
   * long.
   */
  private static final Duration TIER_TIMEOUT = Duration.ofMinutes(5);

  /** Writers are throttled by the inputs of a seal step. */
  private static final Duration SEAL_TIMEOUT = Duration.ofSeconds(20);

  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(3);

  static void registerHandler(RpcServer rpcServer, MergeHelper localHelper) {
    rpcServer.registerMethod(
        RUN_MERGE,
        merge ->
            BoolValue.of(
                localHelper.runMerge(
                    new Task(
                        Kind.valueOf(merge.getKind()),
                        new TableName(merge.getDataset(), merge.getTable()),
                        merge.getVersion(),
                        merge.getEntryId()))));
  }

  @Override
  public boolean runMerge(Task task) {
    DelegatedMerge merge =
        DelegatedMerge.newBuilder()
            .setKind(task.kind().name())
            .setDataset(task.table().dataset())
            .setTable(task.table().name())
            .setVersion(task.version())
            .setEntryId(task.entryId())
            .build();
    try {
      Duration timeout = task.kind() == Kind.SEAL ? SEAL_TIMEOUT : TIER_TIMEOUT;
      return rpcClient.call(rpcAddress, RUN_MERGE, merge, timeout, SILENCE_TIMEOUT).getValue();
    } catch (LockstepException e) {
      LOG.info(
          "the node at rpcAddress={} did not finish a merge of table {}: {}",
          rpcAddress,
          task.table(),
          e.getMessage());
      return false;
    }
  }
}
