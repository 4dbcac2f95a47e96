package dev.lockstep.commit.request;

import dev.lockstep.commit.proto.CommitProtos.SubmitRequest;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.ColumnHashes;
import dev.lockstep.format.change.TableRead;
import dev.lockstep.format.change.WriteHashes;
import dev.lockstep.format.filter.KeyHashes;
import dev.lockstep.format.filter.RowPredicate;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The hashes that a writer sends beside its change set, so that the sequencer rules out more
 * conflicts. They are never stored. See journal/conflict-hints.md.
 *
 * @param readKeysByTableId see {@link ConflictChecker#hashReadKeys}
 */
public record ScreenHints(
    Map<Integer, ColumnHashes> valuesByChangeIndex, Map<Long, KeyHashes> readKeysByTableId) {
  public static final ScreenHints NONE = new ScreenHints(Map.of(), Map.of());

  public static ScreenHints fromRequest(SubmitRequest request) {
    if (request.getWrittenValuesCount() + request.getReadKeysCount() == 0) {
      return NONE;
    }
    Map<Integer, ColumnHashes> values = new HashMap<>();
    for (SubmitRequest.WrittenValues written : request.getWrittenValuesList()) {
      values.put(
          written.getChangeIndex(),
          new ColumnHashes(written.getColumnId(), KeyHashes.fromBytes(written.getHashes())));
    }
    return new ScreenHints(values, ofReads(request).readKeysByTableId);
  }

  /** Like {@link #fromRequest}, without the hashes of writes. */
  public static ScreenHints ofReads(SubmitRequest request) {
    Map<Long, KeyHashes> readKeys = new HashMap<>();
    for (SubmitRequest.ReadKeys keys : request.getReadKeysList()) {
      readKeys.put(keys.getTableId(), KeyHashes.fromBytes(keys.getHashes()));
    }
    return new ScreenHints(Map.of(), readKeys);
  }

  public long getHeapBytes() {
    long hashCount = 0;
    for (ColumnHashes values : valuesByChangeIndex.values()) {
      hashCount += values.hashes().countHashes();
    }
    for (KeyHashes keys : readKeysByTableId.values()) {
      hashCount += keys.countHashes();
    }
    return Integer.BYTES * hashCount;
  }

  void addToRequest(SubmitRequest.Builder request) {
    valuesByChangeIndex.forEach(
        (changeIndex, values) ->
            request
                .addWrittenValuesBuilder()
                .setChangeIndex(changeIndex)
                .setColumnId(values.columnId())
                .setHashes(values.hashes().toBytes()));
    readKeysByTableId.forEach(
        (tableId, keys) ->
            request.addReadKeysBuilder().setTableId(tableId).setHashes(keys.toBytes()));
  }

  /** Returns the hashes of {@code write}, which is at {@code changeIndex} of {@code changeSet}. */
  public WriteHashes getWriteHashes(ChangeSet changeSet, int changeIndex, Change.WriteRows write) {
    return new WriteHashes(valuesByChangeIndex.get(changeIndex), findDeletedKeys(changeSet, write));
  }

  /** A commit without a conflict deletes just the rows that matched at its validated version. */
  private @Nullable KeyHashes findDeletedKeys(ChangeSet changeSet, Change.WriteRows write) {
    long tableId = write.target().tableId();
    KeyHashes readKeys = readKeysByTableId.get(tableId);
    if (readKeys == null) {
      return null;
    }
    Set<RowPredicate> readPredicates = new HashSet<>();
    for (TableRead read : changeSet.readSet().reads()) {
      if (read.target().tableId() == tableId) {
        readPredicates.addAll(read.predicates());
      }
    }
    return write.contents().stream()
            .flatMap(content -> content.findPredicate().stream())
            .allMatch(readPredicates::contains)
        ? readKeys
        : null;
  }
}
