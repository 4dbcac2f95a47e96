package dev.lockstep.input.json;

import com.google.common.hash.Hasher;
import dev.lockstep.common.LoadMemory;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.input.InputOptions;
import dev.lockstep.input.reader.FlatteningReader;
import dev.lockstep.input.reader.InputFile;
import dev.lockstep.input.reader.NamedRow;
import dev.lockstep.parquet.write.ColumnReader;
import dev.lockstep.staging.ColumnBatch;
import dev.lockstep.staging.RowReader;
import dev.lockstep.staging.RowSource;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A file of JSON objects, either one after another or in arrays. */
public record NdjsonRows(InputFile file, InputOptions options) implements RowSource {
  /** For smaller files, setting up threads and buffers costs more than it gains. */
  private static final long MIN_BULK_BYTES = 1 << 20;

  /** The most heap that parsed rows take for each byte of their text. */
  private static final int HEAP_BYTES_PER_BYTE = 16;

  @Override
  public RowReader openReader(TableSchema schema) {
    return new ObjectReader(schema);
  }

  @Override
  public boolean mayAddColumns() {
    return options.addsUnknownColumns();
  }

  @Override
  public Map<String, ColumnType> inferNewColumns(TableSchema schema, Set<Integer> addedColumnIds) {
    try (ObjectReader reader = new ObjectReader(schema)) {
      return reader.inferNewColumns(addedColumnIds, /* hasFixedNames= */ false);
    }
  }

  @Override
  public Optional<ColumnReader> openColumnReader(TableSchema schema) throws IOException {
    return file.content().size() >= MIN_BULK_BYTES && canReadByColumn()
        ? Optional.of(createColumnReader(schema))
        : Optional.empty();
  }

  @Override
  public Optional<ColumnBatch> readBatch(TableSchema schema) throws IOException {
    long size = file.content().size();
    if (size > ColumnBatch.MAX_INPUT_BYTES || !canReadByColumn()) {
      return Optional.empty();
    }
    if (size >= MIN_BULK_BYTES || file.isCompressed()) {
      return ColumnBatch.readText(
          schema, file::openStream, '{', () -> Optional.of(createColumnReader(schema)));
    }
    LoadMemory.getCurrent().reserveBytes(LoadMemory.Purpose.INPUT, HEAP_BYTES_PER_BYTE * size);
    try (NdjsonParser parser = new NdjsonParser(file)) {
      return JsonBatch.readPages(parser).withTimes(options.times()).readBatch(schema);
    }
  }

  private ColumnReader createColumnReader(TableSchema schema) {
    return new JsonColumnReader(schema, new NdjsonParser(file), options);
  }

  private boolean canReadByColumn() {
    return options.setsOnlyTimes() && file.getPartitionColumns().isEmpty();
  }

  @Override
  public void updateFingerprint(Hasher hasher) {
    file.updateFingerprint(hasher, options);
  }

  private final class ObjectReader extends FlatteningReader {
    private final NdjsonParser parser = register(new NdjsonParser(file));

    ObjectReader(TableSchema schema) {
      super(schema, options);
      addImpliedColumns(file.getPartitionColumns());
    }

    @Override
    protected @Nullable NamedRow readNestedRow() throws IOException {
      return parser.readRow();
    }

    @Override
    public String describePosition() {
      return "%s, line %d".formatted(file.displayName(), parser.getLineNumber());
    }
  }
}
