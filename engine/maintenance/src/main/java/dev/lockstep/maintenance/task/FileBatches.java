package dev.lockstep.maintenance.task;

import com.google.common.collect.Lists;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.maintenance.proto.FileTask;
import dev.lockstep.maintenance.proto.FileTaskResult;
import java.util.ArrayList;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Gives the items of one job to a {@link FileTaskPool} in batches. Other nodes only report success,
 * so the caller's own code decides about every failure, also of a node that lacks an option.
 *
 * @param backupUri the location of the job, or empty for the warehouse
 */
public record FileBatches(FileTaskPool pool, String backupUri) {
  public static final FileBatches LOCAL = new FileBatches(FileTaskPool.NONE, "");

  /** A node's requests idle at the end of each batch, so a long job gets larger ones. */
  private static final int TARGET_BATCH_COUNT = 64;

  private static final int MIN_ITEM_COUNT = 128;
  private static final int MAX_ITEM_COUNT = 2_048;
  private static final long MAX_FILE_BYTES = 1 << 30;
  private static final int MAX_MESSAGE_BYTES = 4 << 20;

  /** The items from {@code startIndex} on, of which the caller must still process some. */
  public record Batch<T>(
      int startIndex, List<T> items, List<T> unfinished, FileTaskResult result) {}

  /** Receives each batch once, in any order, on the calling thread. */
  @FunctionalInterface
  public interface Listener<T> {
    void finishBatch(Batch<T> batch);
  }

  /** A job of one batch is not worth a call. {@code waitListener} runs about every second. */
  public <T> void runJob(
      FileTask.Kind kind,
      List<T> items,
      Function<T, FileTask.Item> encoder,
      Listener<T> listener,
      Runnable waitListener) {
    int maxItemCount =
        Math.clamp(items.size() / TARGET_BATCH_COUNT, MIN_ITEM_COUNT, MAX_ITEM_COUNT);
    IdentityHashMap<FileTask, Integer> startIndexes = new IdentityHashMap<>();
    List<FileTask> tasks = new ArrayList<>();
    for (int start = 0; start < items.size(); start += tasks.getLast().getItemsCount()) {
      List<T> candidates = items.subList(start, Math.min(items.size(), start + maxItemCount));
      tasks.add(createTask(kind, Lists.transform(candidates, encoder::apply)));
      startIndexes.put(tasks.getLast(), start);
    }
    (tasks.size() > 1 ? pool : FileTaskPool.NONE)
        .runTasks(
            tasks,
            (task, result) -> {
              int start = startIndexes.getOrDefault(task, 0);
              List<T> batch = items.subList(start, start + task.getItemsCount());
              Set<Integer> finished = Set.copyOf(result.getFinishedIndexesList());
              List<T> unfinished =
                  IntStream.range(0, batch.size())
                      .filter(index -> !finished.contains(index))
                      .mapToObj(batch::get)
                      .toList();
              listener.finishBatch(new Batch<>(start, batch, unfinished, result));
            },
            waitListener);
  }

  /** Returns a task with at least the first of {@code items}. */
  private FileTask createTask(FileTask.Kind kind, List<FileTask.Item> items) {
    FileTask.Builder task = FileTask.newBuilder().setKind(kind).setBackupUri(backupUri);
    long fileBytes = 0;
    long messageBytes = 0;
    for (int index = 0;
        index < items.size() && fileBytes < MAX_FILE_BYTES && messageBytes < MAX_MESSAGE_BYTES;
        index++) {
      FileTask.Item item = items.get(index);
      task.addItems(item);
      fileBytes += item.getFilesList().stream().mapToLong(FileTask.File::getLength).sum();
      messageBytes += item.getSerializedSize();
    }
    return task.build();
  }

  /** Runs {@code work} for an item of another node, and returns whether it succeeded. */
  public static boolean tryItem(Runnable work) {
    try {
      work.run();
      return true;
    } catch (LockstepException _) {
      return false;
    }
  }

  public static FileTask.Item.Builder createItem(Collection<FileLocation> files) {
    FileTask.Item.Builder item = FileTask.Item.newBuilder();
    for (FileLocation file : files) {
      FileTask.File.Builder encoded =
          item.addFilesBuilder()
              .setObjectKey(file.objectKey())
              .setOffset(file.offset())
              .setLength(file.length())
              .setChecksum(file.checksum());
      FileLocation.Tail tail = file.tail();
      if (tail != null) {
        encoded
            .setTailLength(tail.length())
            .setTailChecksum(tail.checksum())
            .setBlockChecksums(tail.blockChecksums());
      }
    }
    return item;
  }

  public static List<FileLocation> listFiles(FileTask.Item item) {
    return item.getFilesList().stream()
        .map(
            file ->
                new FileLocation(
                    file.getObjectKey(),
                    file.getOffset(),
                    file.getLength(),
                    file.getChecksum(),
                    file.getTailLength() == 0
                        ? null
                        : new FileLocation.Tail(
                            file.getTailLength(),
                            file.getTailChecksum(),
                            file.getBlockChecksums())))
        .toList();
  }
}
