package dev.lockstep.transaction.conflict;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.lockstep.executor.expression.ScanFilters;
import dev.lockstep.format.change.TableRead;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.KeyHashes;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.InternalSession;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.BatchSource;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Hashes the primary keys of the live rows that the predicates of a read may match. */
final class ReadKeyHasher {
  /** More keys would too often collide with those of concurrent upserts. */
  private static final int MAX_KEY_COUNT = 4_096;

  private ReadKeyHasher() {}

  /** Returns empty for more than {@link #MAX_KEY_COUNT} rows. */
  static Optional<KeyHashes> hashKeys(InternalSession session, Table table, TableRead read) {
    Filter filter =
        Filter.or(Lists.transform(read.predicates(), RowPredicate::filter))
            .restrictTo(table.getSchema().getColumnIds());
    IntStream.Builder hashes = IntStream.builder();
    int keyCount = 0;
    try (BatchSource rows = session.openTable(table, table.getSchema().getKeyColumns(), filter)) {
      for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
        keyCount += batch.rowCount();
        if (keyCount > MAX_KEY_COUNT) {
          return Optional.empty();
        }
        for (int row = 0; row < batch.rowCount(); row++) {
          hashes.add(KeyHashes.hashKey(readKey(batch, row)));
        }
      }
    }
    return KeyHashes.of(hashes.build());
  }

  private static List<Value> readKey(Batch batch, int row) {
    return batch.vectors().stream()
        .map(vector -> ScanFilters.toValue(requireNonNull(vector.getValue(row))))
        .toList();
  }
}
