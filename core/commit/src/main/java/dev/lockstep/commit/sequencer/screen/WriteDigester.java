package dev.lockstep.commit.sequencer.screen;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.lockstep.commit.request.ScreenHints;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.ReadDigest;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.change.WriteDigest;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.table.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Describes the writes of commits by the columns that later reads will probably use. Thread-safe.
 */
public final class WriteDigester {
  /**
   * The changes of a commit share this many hashes. Larger writes are compared through their
   * manifests, because their hashes would cost as many requests in the index, and would collide.
   */
  private static final int HASHES_PER_COMMIT = 256;

  private static final int MIN_HASHES_PER_WRITE = 16;
  private static final int MAX_COLUMN_COUNT = 3;
  private static final int MAX_TABLE_COUNT = 100_000;

  private static final Set<TypeKind> TIME_KINDS =
      Set.of(TypeKind.DATE, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ);

  private final Cache<Long, List<Integer>> columnIdsByTableId =
      CacheBuilder.newBuilder().maximumSize(MAX_TABLE_COUNT).build();

  /** Returns one write for each change of rows. {@code probes} are those of the same commit. */
  public List<WriteLog.Write> createWrites(
      Snapshot published, ChangeSet changeSet, List<WriteLog.Probe> probes, ScreenHints hints) {
    probes.forEach(probe -> adaptColumns(published, probe));
    int maxHashCount =
        Math.max(MIN_HASHES_PER_WRITE, HASHES_PER_COMMIT / Math.max(1, changeSet.changes().size()));
    List<WriteLog.Write> writes = new ArrayList<>();
    for (int index = 0; index < changeSet.changes().size(); index++) {
      if (changeSet.changes().get(index) instanceof Change.WriteRows rows) {
        writes.add(
            new WriteLog.Write(
                rows,
                WriteDigest.create(rows, getColumnIds(published, rows.target()), maxHashCount),
                hints.getWriteHashes(changeSet, index, rows)));
      }
    }
    return writes;
  }

  /** Moves the columns of a read to the front, unless the digests already have them. */
  private void adaptColumns(Snapshot published, WriteLog.Probe probe) {
    ReadDigest read = probe.digest();
    List<Integer> current = getColumnIds(published, probe.read().target());
    if (read.hasValueSet(current.getFirst())) {
      return;
    }
    List<Integer> readIds = read.getColumnIds().stream().sorted().toList();
    int hashedId =
        readIds.stream().filter(read::hasValueSet).findFirst().orElse(current.getFirst());
    columnIdsByTableId.put(
        read.getTableId(), selectFirstIds(List.of(List.of(hashedId), readIds, current)));
  }

  private List<Integer> getColumnIds(Snapshot published, TableTarget target) {
    List<Integer> columnIds = columnIdsByTableId.getIfPresent(target.tableId());
    if (columnIds != null) {
      return columnIds;
    }
    Optional<Table> table =
        published.findTable(target.name()).filter(found -> found.getId() == target.tableId());
    if (table.isEmpty()) {
      // The commit creates or renames the table. Any column gives a valid digest.
      return List.of(1);
    }
    TableSchema schema = table.get().getSchema();
    List<Integer> timeIds =
        schema.columns().stream()
            .filter(column -> TIME_KINDS.contains(column.type().kind()))
            .map(Column::id)
            .toList();
    columnIds =
        selectFirstIds(
            schema.hasPrimaryKey()
                ? List.of(schema.primaryKey())
                : List.of(schema.clustering(), List.of(schema.columns().getFirst().id()), timeIds));
    columnIdsByTableId.put(target.tableId(), columnIds);
    return columnIds;
  }

  private static List<Integer> selectFirstIds(List<List<Integer>> preferences) {
    return preferences.stream().flatMap(List::stream).distinct().limit(MAX_COLUMN_COUNT).toList();
  }
}
