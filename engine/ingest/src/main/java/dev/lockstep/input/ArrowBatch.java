package dev.lockstep.input;

import com.google.common.hash.Hasher;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.input.arrow.ArrowColumnReader;
import dev.lockstep.input.arrow.ArrowCursor;
import dev.lockstep.input.arrow.ArrowFingerprints;
import dev.lockstep.input.reader.FlatteningReader;
import dev.lockstep.input.reader.NamedRow;
import dev.lockstep.input.reader.RowFingerprint;
import dev.lockstep.parquet.write.ColumnReader;
import dev.lockstep.staging.ColumnBatch;
import dev.lockstep.staging.RowReader;
import dev.lockstep.staging.RowSource;
import java.io.IOException;
import java.util.Optional;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.dictionary.DictionaryProvider;
import org.jspecify.annotations.Nullable;

/** Rows of Arrow record batches that are already in memory. */
public final class ArrowBatch implements RowSource {
  /** For smaller batches, setting up threads and buffers costs more than it gains. */
  private static final int MIN_BULK_ROW_COUNT = 20_000;

  private final VectorSchemaRoot batch;
  private final DictionaryProvider dictionaries;

  private ArrowBatch(VectorSchemaRoot batch, DictionaryProvider dictionaries) {
    this.batch = batch;
    this.dictionaries = dictionaries;
  }

  /** Wraps {@code batch}, which must stay open and unchanged while the rows are in use. */
  public static RowSource of(VectorSchemaRoot batch) {
    return of(batch, new DictionaryProvider.MapDictionaryProvider());
  }

  public static RowSource of(VectorSchemaRoot batch, DictionaryProvider dictionaries) {
    return new ArrowBatch(batch, dictionaries);
  }

  @Override
  public RowReader openReader(TableSchema schema) {
    return new FlatteningReader(schema, InputOptions.DEFAULT) {
      private final ArrowCursor cursor = new ArrowCursor(batch, dictionaries);

      @Override
      protected @Nullable NamedRow readNestedRow() {
        return cursor.readRow();
      }

      @Override
      public String describePosition() {
        return "row " + cursor.getRowNumber();
      }
    };
  }

  @Override
  public Optional<ColumnReader> openColumnReader(TableSchema schema) {
    ArrowCursor cursor = new ArrowCursor(batch, dictionaries);
    return cursor.getRowCount() < MIN_BULK_ROW_COUNT || cursor.hasNestedColumns()
        ? Optional.empty()
        : Optional.of(new ArrowColumnReader(cursor, () -> null, schema, InputOptions.DEFAULT));
  }

  @Override
  public Optional<ColumnBatch> readBatch(TableSchema schema) throws IOException {
    return ArrowColumnReader.copySmallBatch(
        new ArrowCursor(batch, dictionaries), schema, InputOptions.DEFAULT);
  }

  @Override
  public boolean mayIgnoreColumns() {
    return batch.getSchema().getFields().stream().anyMatch(field -> !field.getChildren().isEmpty());
  }

  @Override
  public void updateFingerprint(Hasher hasher) {
    RowFingerprint fingerprint = new RowFingerprint(hasher);
    ArrowFingerprints.addBatch(new ArrowCursor(batch, dictionaries), fingerprint);
    fingerprint.finish();
  }
}
