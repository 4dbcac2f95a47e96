package dev.lockstep.staging;

import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.shard.KeySample;
import dev.lockstep.format.shard.ShardKey;
import dev.lockstep.format.shard.WriteLayout;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.parquet.write.ColumnBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Samples the keys of written rows in proportion to their size, for the choice of shards. */
record KeySampler(TableSchema schema, WriteLayout layout) {
  /** Resident rows are packed, and have about half of a table's columns. */
  private static final double RESIDENT_BYTES_PER_VALUE = 1.5;

  private static final int SAMPLES_PER_SHARD = 1 << 14;
  private static final int MAX_SAMPLES_PER_WRITE = 256;

  private static final int MAX_KEY_BYTES = 128;

  /** {@code sortColumn} supplies the key of a dataset that has none yet. */
  void sampleRows(List<ColumnBuffer> buffers, Supplier<Optional<Column>> sortColumn) {
    int rowCount = buffers.getFirst().getRowCount();
    sampleKeys(
        rowCount,
        sortColumn,
        column ->
            buffers
                .get(schema.columns().indexOf(column))
                .findRowValue(ThreadLocalRandom.current().nextInt(rowCount)));
  }

  /** For a file whose rows were never in this node's buffers. It knows only their bounds. */
  void sampleFile(DataFile file) {
    sampleKeys(
        file.rowCount(),
        Optional::empty,
        column -> drawValue(file.bounds().findColumn(column.id()), column));
  }

  private static @Nullable Value drawValue(@Nullable ColumnBounds bounds, Column column) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    if (bounds == null || bounds.min() == null || bounds.max() == null) {
      return null;
    }
    if (!bounds.values().isEmpty()) {
      return bounds.values().get(random.nextInt(bounds.values().size()));
    }
    if (ShardKey.fromColumn(column).orElseThrow().kind() != ShardKey.Kind.INTEGER
        || bounds.min().equals(bounds.max())) {
      // A long bound may have been truncated within a character.
      return bounds.min().getLength() < ColumnBounds.MAX_VALUE_BYTES ? bounds.min() : null;
    }
    return Value.ofLong(random.nextLong(bounds.min().toLong(), bounds.max().toLong()));
  }

  private void sampleKeys(
      long rowCount,
      Supplier<Optional<Column>> sortColumn,
      Function<Column, @Nullable Value> valueDrawer) {
    double byteCount = RESIDENT_BYTES_PER_VALUE * rowCount * schema.columns().size();
    double sampleBytes =
        Math.max(
            (double) layout.shardBytes() / SAMPLES_PER_SHARD, byteCount / MAX_SAMPLES_PER_WRITE);
    int sampleCount = (int) (byteCount / sampleBytes + ThreadLocalRandom.current().nextDouble());
    if (layout.shardBytes() == 0 || sampleCount == 0) {
      return;
    }
    ShardKey key =
        layout.key() != null
            ? layout.key()
            : schema
                .findColumn(layout.keyName())
                .or(sortColumn)
                .flatMap(ShardKey::fromColumn)
                .orElse(null);
    Column column = key == null ? null : key.findColumn(schema).orElse(null);
    long weight = (long) Math.ceil(sampleBytes);
    for (int index = 0; index < sampleCount; index++) {
      Value value = column == null ? null : valueDrawer.apply(column);
      layout
          .sampleListener()
          .accept(
              value == null || value.getLength() > MAX_KEY_BYTES
                  ? new KeySample(null, null, weight)
                  : new KeySample(key, value, weight));
    }
  }
}
