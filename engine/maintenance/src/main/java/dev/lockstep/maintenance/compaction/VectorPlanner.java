package dev.lockstep.maintenance.compaction;

import com.google.common.collect.Comparators;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.DeletionVector;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.compaction.CompactionPlan.Merge;
import dev.lockstep.maintenance.compaction.CompactionPlan.Output;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Plans the step that turns pending deletes into deletion vectors. It reads metadata only. See
 * journal/deletion-vectors.md. Not thread-safe.
 */
final class VectorPlanner {
  /**
   * A file gets a new entry at most once in the time that all affected files take at this rate. So
   * the first delete is resolved at once, and a stream of them in batches.
   */
  private static final long MARKED_BYTES_PER_SECOND = 16 << 20;

  /** Below the time after which a delete would have one sealed file rewritten. */
  private static final Duration MAX_MARKING_INTERVAL = Duration.ofMinutes(15);

  /** From this many unresolved deletes, no file waits. */
  private static final int URGENT_DELETE_COUNT = 512;

  /** A step reads a small share of each file, and its inputs cannot be merged meanwhile. */
  private static final int MAX_STEP_OUTPUT_COUNT = 8;

  private static final int MAX_STEP_FILE_COUNT = 256;

  private final Table table;
  private final FileWeights weights;
  private final PendingDeletes deletes;

  /** Those of the oldest deletes first. */
  private final Map<Long, FileEntry> filesById = new LinkedHashMap<>();

  private int unresolvedDeleteCount;

  VectorPlanner(Table table, FileWeights weights, PendingDeletes deletes) {
    this.table = table;
    this.weights = weights;
    this.deletes = deletes;
  }

  /** Returns false for a file that a rewrite costs little, or that is due for one anyway. */
  static boolean canMark(FileWeights weights, FileEntry entry) {
    DataFile file = FileWeights.getFile(entry);
    return !weights.isSmall(entry)
        && (entry.isCompacted() || file.findImportUri().isPresent())
        && !file.bounds().isUnknown()
        && !file.location().lacksBlockChecksums()
        && file.rowCount() <= DeletionVector.MAX_FILE_ROW_COUNT;
  }

  /** Adds the available files that one delete affects. Call it for the oldest delete first. */
  void addAffectedFiles(List<FileEntry> files) {
    boolean isUnresolved = false;
    for (FileEntry file : files) {
      if (filesById.containsKey(file.id()) || canMark(weights, file)) {
        filesById.putIfAbsent(file.id(), file);
        isUnresolved = true;
      }
    }
    unresolvedDeleteCount += isUnresolved ? 1 : 0;
  }

  /** Plans the marking of added files that pass {@code filter}, and retires their deletes. */
  Optional<CompactionPlan> findPlan(Predicate<FileEntry> filter, Instant now) {
    long intervalSeconds =
        deletes.isUrgent() || unresolvedDeleteCount >= URGENT_DELETE_COUNT
            ? 0
            : computeInterval().toSeconds();
    List<FileEntry> dueFiles =
        filesById.values().stream()
            .filter(filter)
            // A negative age comes from a wall clock that was wrong.
            .filter(file -> Math.abs(now.getEpochSecond() - file.epochSecond()) >= intervalSeconds)
            .limit(MAX_STEP_FILE_COUNT)
            .toList();
    if (dueFiles.isEmpty()) {
      return Optional.empty();
    }
    List<FileEntry> inputs =
        weights.takePrefix(dueFiles, MAX_STEP_OUTPUT_COUNT * weights.getMaxOutputWeight());
    return Optional.of(
        new CompactionPlan(
            table,
            List.of(new Merge(inputs, Output.MARKED_INPUTS, /* level= */ 0)),
            deletes.listResolvedBy(inputs).stream().filter(filter).toList(),
            List.of()));
  }

  private Duration computeInterval() {
    long byteCount =
        filesById.values().stream()
            .mapToLong(file -> FileWeights.getFile(file).location().length())
            .sum();
    return Comparators.min(
        MAX_MARKING_INTERVAL, Duration.ofSeconds(byteCount / MARKED_BYTES_PER_SECOND));
  }
}
