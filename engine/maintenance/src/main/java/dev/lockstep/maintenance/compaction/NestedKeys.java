package dev.lockstep.maintenance.compaction;

import dev.lockstep.format.schema.Column;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.InternalSession;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.BatchSource;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a column whose values each belong to one key, as a tenant's vehicles do. Queries of a large
 * key often select one such value. See journal/page-indexes.md.
 */
final class NestedKeys {
  private static final int MAX_CANDIDATE_COUNT = 8;

  private static final int MAX_ROW_COUNT = 1 << 18;

  /** Any column with a few values would pass for a single key. */
  private static final int MIN_KEY_COUNT = 4;

  private static final int MAX_KEY_COUNT = 32;

  /** Rows of a sorted file are sampled, so that a large key does not fill the maps. */
  private static final int ROW_STRIDE = 4;

  private NestedKeys() {}

  /** Returns the first such column, judged by the first rows of {@code file}. */
  static Optional<Column> findColumn(
      InternalSession session, Table table, FileEntry file, Column keyColumn) {
    List<Candidate> candidates =
        table.getSchema().columns().stream()
            .filter(
                column -> !column.equals(keyColumn) && KeyCells.supportsType(column.type().kind()))
            .limit(MAX_CANDIDATE_COUNT)
            .map(Candidate::new)
            .toList();
    List<Column> columns =
        Stream.concat(candidates.stream().map(candidate -> candidate.column), Stream.of(keyColumn))
            .toList();
    Set<Integer> keys = new HashSet<>();
    try (BatchSource source = session.openLiveRows(table, columns, List.of(file))) {
      long rowCount = 0;
      while (rowCount < MAX_ROW_COUNT && keys.size() < MAX_KEY_COUNT) {
        Batch batch = source.readBatch();
        if (batch == null) {
          break;
        }
        for (int row = 0; row < batch.rowCount(); row += ROW_STRIDE) {
          int key = Objects.hashCode(batch.getVector(candidates.size()).getValue(row));
          keys.add(key);
          for (int index = 0; index < candidates.size(); index++) {
            candidates.get(index).addValue(batch.getVector(index).getValue(row), key);
          }
        }
        rowCount += batch.rowCount();
      }
    }
    return candidates.stream()
        .filter(candidate -> keys.size() >= MIN_KEY_COUNT && candidate.isNested(keys.size()))
        .map(candidate -> candidate.column)
        .findFirst();
  }

  /** Holds hashes, since values can be long. */
  private static final class Candidate {
    final Column column;
    final Map<Integer, Integer> keysByValue = new HashMap<>();
    int repeatCount;
    int conflictCount;

    Candidate(Column column) {
      this.column = column;
    }

    void addValue(@Nullable Object value, int key) {
      Integer previousKey = value == null ? null : keysByValue.putIfAbsent(value.hashCode(), key);
      if (previousKey != null) {
        repeatCount++;
        conflictCount += previousKey == key ? 0 : 1;
      }
    }

    /** A unique column has no repeats, and an attribute of the key has one value for each. */
    boolean isNested(int keyCount) {
      return 4 * repeatCount >= keysByValue.size()
          && 100 * conflictCount <= repeatCount
          && keysByValue.size() >= 2 * keyCount;
    }
  }
}
