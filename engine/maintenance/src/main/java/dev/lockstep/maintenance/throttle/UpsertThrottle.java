package dev.lockstep.maintenance.throttle;

import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.sequencer.WriteThrottle;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.EntrySummary;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.QueryEngine;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Refuses a large upsert that could take its table above twice its live bytes. Bounds cannot tell
 * replaced rows from a first load with random keys, so it samples the keys of a table whose
 * compaction is far behind. See journal/compaction-throttles.md. Thread-safe.
 */
public final class UpsertThrottle implements WriteThrottle {
  /** Smaller writes pass without a check. {@link BacklogThrottle} limits their number. */
  private static final long MIN_WRITE_BYTES = 64 << 10;

  /**
   * Twice the size at which a merge is due, so that a refused writer always has one to wait for.
   */
  private static final long MIN_UNSEALED_BYTES = 64 << 20;

  private static final int MAX_FILE_COUNT = 4_096;

  /** Below the timeout after which a writer resends its commit. */
  private static final Duration SAMPLING_TIMEOUT = Duration.ofSeconds(2);

  private final KeySamples samples;

  public UpsertThrottle(QueryEngine engine, Scheduler scheduler) {
    this(engine, scheduler, SAMPLING_TIMEOUT);
  }

  public UpsertThrottle(QueryEngine engine, Scheduler scheduler, Duration samplingTimeout) {
    this.samples = new KeySamples(engine, scheduler, samplingTimeout);
  }

  @Override
  public void checkWrite(Snapshot snapshot, ChangeSet changeSet) {
    if (!BacklogThrottle.hasContent(
        changeSet.listWrites(), content -> content.getFileBytes() >= MIN_WRITE_BYTES)) {
      return;
    }
    Map<TableTarget, Long> bytesByTarget = new HashMap<>();
    for (Change.WriteRows write : BacklogThrottle.listThrottledWrites(changeSet)) {
      for (EntryContent content : write.contents()) {
        if (content instanceof EntryContent.Rows(DataFile file)
            && file.location().length() >= MIN_WRITE_BYTES) {
          bytesByTarget.merge(write.target(), file.location().length(), Long::sum);
        }
      }
    }
    bytesByTarget.forEach(
        (target, writeBytes) ->
            BacklogThrottle.findTable(snapshot, target)
                .filter(table -> table.getSchema().hasPrimaryKey())
                .ifPresent(table -> checkReplacedBytes(snapshot, table, writeBytes)));
  }

  private void checkReplacedBytes(Snapshot snapshot, Table table, long writeBytes) {
    long unsealedBytes =
        table
            .listEntries(summary -> summary.minFileBytes() != Long.MAX_VALUE, MAX_FILE_COUNT)
            .stream()
            .mapToLong(entry -> entry.content().findFile().orElseThrow().location().length())
            .sum();
    EntrySummary summary = table.findSummary().orElse(null);
    // The last level holds the sorted runs of a bulk load, which are due for a merge too.
    if (summary == null
        || unsealedBytes + summary.layout().getLevelBytes(DataFile.MAX_LEVEL)
            < MIN_UNSEALED_BYTES) {
      return;
    }
    // The keys of level 1 are distinct, so only the other files replace rows.
    long maxReplacedBytes = unsealedBytes + summary.layout().levelBytes().stream().skip(1).sum();
    if (!isExcessive(maxReplacedBytes, summary.byteCount(), writeBytes)) {
      return;
    }
    long replacedBytes =
        samples.estimateReplacedBytes(
            snapshot,
            table,
            table.listEntries(_ -> true, entry -> !entry.isDelete(), MAX_FILE_COUNT));
    if (isExcessive(replacedBytes, summary.byteCount(), writeBytes)) {
      throw new LockstepException(
          ErrorCode.OVERLOADED,
          "about %d of the %d bytes of table %s are replaced rows that compaction has not removed; retry later or add maintenance nodes"
              .formatted(replacedBytes, summary.byteCount(), table.getName()));
    }
  }

  /** Levels keep replaced rows of up to half the live bytes. Below that, any write passes. */
  private static boolean isExcessive(long replacedBytes, long tableBytes, long writeBytes) {
    long liveBytes = tableBytes - replacedBytes;
    return replacedBytes > liveBytes / 2 && replacedBytes + writeBytes > liveBytes;
  }
}
