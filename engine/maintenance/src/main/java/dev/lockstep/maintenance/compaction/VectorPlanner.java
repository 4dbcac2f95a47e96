package dev.lockstep.maintenance.compaction;

import com.google.common.collect.Comparators;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.DeletionVector;
import dev.lockstep.format.table.EntrySummary;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.MergeRule;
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
 * Plans the step that turns pending deletes and replaced keys into deletion vectors. It reads
 * metadata only. See journal/deletion-vectors.md. Not thread-safe.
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

  /** Marking a whole table costs this many lookups for each upserted row. */
  private static final int ROWS_PER_UPSERTED_ROW = 64;

  /** At the default size of files, scans compare 500,000 upserted rows without a vector. */
  private static final int WEIGHT_PER_UPSERTED_ROW = 128;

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

  /**
   * Plans the marking of files whose keys scans must compare with many newer rows. It reads all
   * their keys, so it waits for rows in proportion to the table.
   */
  Optional<CompactionPlan> findUpsertPlan(Predicate<FileEntry> isAvailable) {
    TableSchema schema = table.getSchema();
    // The merge that is due after a bulk load compares the same keys, and reads each once.
    if (!schema.hasPrimaryKey() || new SortedRuns(table, weights).isLoading()) {
      return Optional.empty();
    }
    long minRowCount =
        Math.max(
            weights.getMaxOutputWeight() / WEIGHT_PER_UPSERTED_ROW,
            table.findSummary().map(EntrySummary::rowCount).orElse(0L) / ROWS_PER_UPSERTED_ROW);
    // The files of level 1 have distinct keys.
    List<FileEntry> upserts =
        table.listEntries(
            summary ->
                summary.minFileBytes() != Long.MAX_VALUE
                    || summary.layout().levelBytes().length() > 1,
            entry -> !entry.isDelete() && FileWeights.getFile(entry).level() != 1,
            CompactionPlan.MAX_INPUT_COUNT);
    if (FileWeights.sumRowCounts(upserts) < minRowCount) {
      return Optional.empty();
    }
    long writeSequence = upserts.stream().mapToLong(FileEntry::writeSequence).max().orElseThrow();
    Filter keys = KeyLevels.createKeyFilter(schema, upserts);
    return createPlan(
        table.listEntries(
            summary -> summary.minRowSequence() < writeSequence && keys.mayMatch(summary.bounds()),
            file ->
                !file.isDelete()
                    && canMark(weights, file)
                    && isAvailable.test(file)
                    && countNewerRows(file, upserts) >= minRowCount,
            MAX_STEP_FILE_COUNT),
        isAvailable);
  }

  private long countNewerRows(FileEntry file, List<FileEntry> upserts) {
    Filter keys = KeyLevels.createKeyFilter(table.getSchema(), List.of(file));
    return FileWeights.sumRowCounts(
        upserts.stream()
            .filter(
                upsert ->
                    MergeRule.canRemoveRows(table.getSchema(), upsert, file.sequence())
                        && upsert.content().mayMatch(keys))
            .toList());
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
    return createPlan(dueFiles, filter);
  }

  private Optional<CompactionPlan> createPlan(
      List<FileEntry> dueFiles, Predicate<FileEntry> filter) {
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
