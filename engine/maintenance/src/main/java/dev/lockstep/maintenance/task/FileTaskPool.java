package dev.lockstep.maintenance.task;

import dev.lockstep.maintenance.proto.FileTask;
import dev.lockstep.maintenance.proto.FileTaskResult;
import java.util.List;
import java.util.function.BiConsumer;

/** The nodes that run {@link FileTask}s. See journal/work-on-many-files.md. */
@FunctionalInterface
public interface FileTaskPool {
  /** Finishes no item, so the caller does all work itself. */
  FileTaskPool NONE =
      (tasks, resultListener, _) ->
          tasks.forEach(task -> resultListener.accept(task, FileTaskResult.getDefaultInstance()));

  /**
   * Blocks until each of {@code tasks} has a result. The listeners run on the calling thread, and
   * stop the job by throwing.
   *
   * @param waitListener runs about every second
   */
  void runTasks(
      List<FileTask> tasks,
      BiConsumer<FileTask, FileTaskResult> resultListener,
      Runnable waitListener);
}
