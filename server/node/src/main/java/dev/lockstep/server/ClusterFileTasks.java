package dev.lockstep.server;

import dev.lockstep.cluster.rpc.RpcMethod;
import dev.lockstep.cluster.rpc.RpcMethod.Codec;
import dev.lockstep.maintenance.Maintenance;
import dev.lockstep.maintenance.backup.BackupService;
import dev.lockstep.maintenance.proto.FileTask;
import dev.lockstep.maintenance.proto.FileTaskResult;
import dev.lockstep.maintenance.task.FileTaskPool;
import java.util.List;
import java.util.function.BiConsumer;

/** Runs the tasks of verifications and backups on all maintenance nodes. */
record ClusterFileTasks(ClusterTasks cluster) implements FileTaskPool {
  private static final RpcMethod<FileTask, FileTaskResult> RUN_FILE_TASK =
      new RpcMethod<>(
          "RunFileTask",
          Codec.forMessage(FileTask.parser()),
          Codec.forMessage(FileTaskResult.parser()));

  void registerHandler(Maintenance maintenance, BackupService backups) {
    cluster.registerHandler(RUN_FILE_TASK, task -> maintenance.runFileTask(task, backups));
  }

  @Override
  public void runTasks(
      List<FileTask> tasks,
      BiConsumer<FileTask, FileTaskResult> resultListener,
      Runnable waitListener) {
    cluster.runTasks(RUN_FILE_TASK, tasks, resultListener, _ -> waitListener.run());
  }
}
