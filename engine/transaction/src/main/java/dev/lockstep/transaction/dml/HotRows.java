package dev.lockstep.transaction.dml;

import static dev.lockstep.transaction.dml.UnsupportedRowException.checkSupported;

import com.google.protobuf.ByteString;
import dev.lockstep.commit.PendingRow;
import dev.lockstep.query.ValueCodec;
import dev.lockstep.transaction.dml.RowExecutor.AppliedEdit;
import dev.lockstep.transaction.workspace.BoundTable;
import dev.lockstep.transaction.workspace.Workspace;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Repeats a commit's row edits on the results of commits that have a version but are not published
 * yet, so that updates of one row do not wait for each other's PUTs. The sequencer refuses the
 * commit if anything else has changed such a row. See journal/hot-rows.md.
 */
public final class HotRows {
  /** The sequencer keeps the written rows of recent commits in memory. */
  private static final int MAX_ROW_BYTES = 16 << 10;

  private static final int MAX_KEY_COUNT = 256;

  /** The edits of one table, in order, by the name of their row's lock. */
  private static final class TableEdits {
    final Map<ByteString, List<AppliedEdit>> editsByLock = new LinkedHashMap<>();
    int writeCount;
  }

  private final Workspace workspace;
  private final RowExecutor executor;
  private final Map<BoundTable, TableEdits> editsByTable = new LinkedHashMap<>();

  HotRows(Workspace workspace, RowExecutor executor) {
    this.workspace = workspace;
    this.executor = executor;
  }

  void addStatement(BoundTable table, List<AppliedEdit> edits, boolean hasWritten) {
    TableEdits tableEdits = editsByTable.computeIfAbsent(table, _ -> new TableEdits());
    tableEdits.writeCount += hasWritten ? 1 : 0;
    for (AppliedEdit applied : edits) {
      // A row of another schema has other columns.
      ByteString lock =
          ValueCodec.encodeValues(List.of(table.id(), table.schema().id(), applied.edit().key()));
      tableEdits.editsByLock.computeIfAbsent(lock, _ -> new ArrayList<>()).add(applied);
    }
  }

  /**
   * Ends the execution: locks the edited rows, and records their reads.
   *
   * @param locker returns the locked rows that are newer than the workspace's base
   * @return the rows that the commit writes, by lock
   */
  public Map<ByteString, ByteString> applyPendingRows(
      Function<Set<ByteString>, Map<ByteString, PendingRow>> locker) {
    Map<ByteString, Optional<List<@Nullable Object>>> resultsByLock = new LinkedHashMap<>();
    editsByTable.forEach(
        (table, edits) -> {
          // After any other change, the last edit of a row need not be its value.
          if (workspace.hasOnlyRowWrites(table, edits.writeCount)
              && resultsByLock.size() + edits.editsByLock.size() <= MAX_KEY_COUNT) {
            edits.editsByLock.forEach(
                (lock, applied) -> resultsByLock.put(lock, findLastResult(applied)));
          }
        });
    Map<ByteString, PendingRow> pendingRows =
        resultsByLock.isEmpty() ? Map.of() : locker.apply(resultsByLock.keySet());
    editsByTable.forEach(
        (table, edits) -> {
          if (tryRepeatEdits(table, edits, pendingRows, resultsByLock)) {
            edits.editsByLock.forEach(
                (lock, applied) -> recordRead(applied, pendingRows.get(lock)));
          } else {
            edits.editsByLock.values().forEach(applied -> executor.recordBaseReads(table, applied));
          }
        });
    Map<ByteString, ByteString> writtenRows = new HashMap<>();
    resultsByLock.forEach(
        (lock, result) ->
            result
                .map(ValueCodec::encodeValues)
                .filter(row -> row.size() <= MAX_ROW_BYTES)
                .ifPresent(row -> writtenRows.put(lock, row)));
    return writtenRows;
  }

  private static Optional<List<@Nullable Object>> findLastResult(List<AppliedEdit> edits) {
    return edits.reversed().stream().flatMap(applied -> applied.result().stream()).findFirst();
  }

  /** Replaces the table's writes and its {@code resultsByLock}, or returns false and keeps both. */
  private boolean tryRepeatEdits(
      BoundTable table,
      TableEdits edits,
      Map<ByteString, PendingRow> pendingRows,
      Map<ByteString, Optional<List<@Nullable Object>>> resultsByLock) {
    if (edits.editsByLock.keySet().stream().noneMatch(pendingRows::containsKey)) {
      return false;
    }
    try {
      Map<ByteString, Optional<List<@Nullable Object>>> results = new LinkedHashMap<>();
      edits.editsByLock.forEach(
          (lock, applied) -> {
            PendingRow pending = pendingRows.get(lock);
            results.put(
                lock, pending == null ? findLastResult(applied) : repeatEdits(applied, pending));
          });
      List<List<@Nullable Object>> rows =
          results.values().stream().flatMap(Optional::stream).toList();
      if (!rows.isEmpty()) {
        workspace.replaceRowWrites(table, executor.stageRows(table, rows));
      }
      resultsByLock.putAll(results);
      return true;
    } catch (UnsupportedRowException _) {
      // The read of the base conflicts, and the next execution reports any error.
      return false;
    }
  }

  private static Optional<List<@Nullable Object>> repeatEdits(
      List<AppliedEdit> edits, PendingRow pending) {
    Optional<List<@Nullable Object>> liveRow = Optional.of(ValueCodec.decodeValues(pending.row()));
    Optional<List<@Nullable Object>> lastResult = Optional.empty();
    for (AppliedEdit applied : edits) {
      Optional<List<@Nullable Object>> result = applied.edit().editor().apply(liveRow);
      // The statement's row count has been reported already.
      checkSupported(result.isPresent() == applied.result().isPresent());
      if (result.isPresent()) {
        liveRow = result;
        lastResult = result;
      }
    }
    return lastResult;
  }

  private void recordRead(List<AppliedEdit> edits, @Nullable PendingRow pending) {
    if (pending == null) {
      edits.forEach(applied -> workspace.getReads().recordScans(applied.scans()));
    } else {
      workspace.getReads().recordPendingScans(edits.getFirst().scans(), pending.version());
    }
  }
}
