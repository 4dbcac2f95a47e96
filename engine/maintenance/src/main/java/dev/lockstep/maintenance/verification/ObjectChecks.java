package dev.lockstep.maintenance.verification;

import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.maintenance.proto.FileTask;
import dev.lockstep.maintenance.proto.FileTaskResult;
import dev.lockstep.maintenance.task.FileBatches;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Checks many objects concurrently, in a bounded amount of memory. */
public record ObjectChecks(Scheduler scheduler, Consumer<Collection<FileLocation>> objectCheck) {
  /** A small file takes one slot. A node runs two tasks at a time. */
  private static final int MAX_SLOT_COUNT = 256;

  private static final int SLOTS_PER_LARGE_OBJECT = 16;
  private static final int MAX_SMALL_BYTES = 512 << 10;

  /** Gets the checks in the order of their objects. {@code check} throws what the check has. */
  interface Listener {
    void finishCheck(int index, Runnable check);
  }

  private record RunningCheck(int index, int slotCount, CompletableFuture<?> result) {}

  /** Runs the items of a {@code VERIFY_OBJECTS} task whose files all pass {@code canCheck}. */
  public FileTaskResult runTask(FileTask task, Predicate<FileLocation> canCheck) {
    List<Integer> indexes =
        IntStream.range(0, task.getItemsCount())
            .filter(
                index -> FileBatches.listFiles(task.getItems(index)).stream().allMatch(canCheck))
            .boxed()
            .toList();
    FileTaskResult.Builder result = FileTaskResult.newBuilder();
    checkObjects(
        indexes.stream().map(index -> FileBatches.listFiles(task.getItems(index))).toList(),
        (index, check) -> {
          if (FileBatches.tryItem(check)) {
            result.addFinishedIndexes(indexes.get(index));
          }
        });
    return result.build();
  }

  /**
   * Starts a check whenever the oldest has ended, so that no round trip waits for a whole batch.
   */
  void checkObjects(List<? extends Collection<FileLocation>> objects, Listener listener) {
    Deque<RunningCheck> checks = new ArrayDeque<>();
    int usedSlotCount = 0;
    for (int index = 0; index < objects.size(); index++) {
      Collection<FileLocation> files = objects.get(index);
      FileLocation first = files.iterator().next();
      // The size of a pack is unknown.
      int slotCount =
          first.isPacked() || first.length() > MAX_SMALL_BYTES ? SLOTS_PER_LARGE_OBJECT : 1;
      while (usedSlotCount + slotCount > MAX_SLOT_COUNT) {
        usedSlotCount -= checks.getFirst().slotCount;
        finishCheck(checks.removeFirst(), listener);
      }
      usedSlotCount += slotCount;
      checks.add(
          new RunningCheck(
              index,
              slotCount,
              CompletableFuture.runAsync(() -> objectCheck.accept(files), scheduler)));
    }
    checks.forEach(check -> finishCheck(check, listener));
  }

  private void finishCheck(RunningCheck check, Listener listener) {
    listener.finishCheck(check.index, () -> scheduler.getResult(check.result));
  }
}
