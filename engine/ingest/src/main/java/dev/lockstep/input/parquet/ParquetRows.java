package dev.lockstep.input.parquet;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hasher;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.input.InputOptions;
import dev.lockstep.input.TimeOptions;
import dev.lockstep.input.reader.ColumnTasks;
import dev.lockstep.input.reader.FlatteningReader;
import dev.lockstep.input.reader.InputFile;
import dev.lockstep.input.reader.NamedRow;
import dev.lockstep.input.value.ValueConverter;
import dev.lockstep.parquet.ByteSource;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.metadata.ParquetFooter;
import dev.lockstep.parquet.read.ColumnInspector;
import dev.lockstep.parquet.read.PageMemory;
import dev.lockstep.parquet.read.ParquetDecoder;
import dev.lockstep.parquet.write.ColumnReader;
import dev.lockstep.staging.ColumnBatch;
import dev.lockstep.staging.ColumnMatcher;
import dev.lockstep.staging.LocalParquet;
import dev.lockstep.staging.RowReader;
import dev.lockstep.staging.RowSource;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A Parquet file. */
public record ParquetRows(InputFile file, InputOptions options) implements RowSource {
  /** For smaller files, setting up threads or a SQL statement costs more than it gains. */
  static final long MIN_BULK_ROW_COUNT = 20_000;

  @Override
  public RowReader openReader(TableSchema schema) {
    return new FileReader(schema);
  }

  @Override
  public boolean mayAddColumns() {
    return options.addsUnknownColumns();
  }

  @Override
  public Map<String, ColumnType> inferNewColumns(TableSchema schema, Set<Integer> addedColumnIds) {
    try (FileReader reader = new FileReader(schema)) {
      return reader.inferNewColumns(addedColumnIds, /* hasFixedNames= */ true);
    }
  }

  @Override
  public Optional<ColumnReader> openColumnReader(TableSchema schema) throws IOException {
    if (!canReadByColumn()) {
      return Optional.empty();
    }
    ParquetFooter footer;
    try (FileChannel channel = FileChannel.open(file.getPath())) {
      footer = ParquetFooter.read(channel);
      if (footer.getRowCount() < MIN_BULK_ROW_COUNT || needsFlattening(footer, schema)) {
        return Optional.empty();
      }
      PageMemory.checkCopiersFit(channel, footer);
    }
    return Optional.of(new ParquetColumnReader(file, footer, schema, options));
  }

  @Override
  public Optional<ColumnBatch> readBatch(TableSchema schema) throws IOException {
    if (!canReadByColumn()) {
      return Optional.empty();
    }
    ParquetFooter footer;
    try (FileChannel channel = FileChannel.open(file.getPath())) {
      footer = ParquetFooter.read(channel);
      if (footer.getRowCount() > ColumnBatch.getMaxRowCount(schema)
          || footer.getUncompressedBytes() > ColumnBatch.MAX_INPUT_BYTES
          || needsFlattening(footer, schema)) {
        return Optional.empty();
      }
      PageMemory.checkCopiersFit(channel, footer);
    }
    Optional<ColumnBatch> batch = ColumnBatch.allocateBounded(schema, (int) footer.getRowCount());
    try (ColumnReader reader = new ParquetColumnReader(file, footer, schema, options)) {
      return batch.isPresent() && batch.get().fillBuffers(reader) ? batch : Optional.empty();
    }
  }

  @Override
  public void updateFingerprint(Hasher hasher) {
    file.updateFingerprint(hasher, options);
  }

  @Override
  public Optional<LocalParquet> findLocalParquet(TableSchema schema) {
    return options.times().equals(TimeOptions.DEFAULT) && !schema.hasNestedColumns()
        ? inspectFile(schema, Math.max(MIN_BULK_ROW_COUNT, ColumnBatch.getMaxRowCount(schema) + 1))
        : Optional.empty();
  }

  private static boolean needsFlattening(ParquetFooter footer, TableSchema schema) {
    return footer.hasNestedColumns() && !schema.hasNestedColumns();
  }

  /** A column copier takes stored timestamps unchanged. */
  private boolean canReadByColumn() throws IOException {
    return !file.isCompressed() && options.times().zone() == null;
  }

  /**
   * Decodes all values. Returns empty if the file needs a conversion, is invalid or has fewer than
   * {@code minRowCount} rows.
   */
  Optional<LocalParquet> inspectFile(TableSchema schema, long minRowCount) {
    return inspectFile(schema, minRowCount, /* skipsUnknown= */ false);
  }

  /** With {@code skipsUnknown}, the file may have fields that {@code schema} lacks. */
  Optional<LocalParquet> inspectFile(TableSchema schema, long minRowCount, boolean skipsUnknown) {
    try (FileChannel channel = FileChannel.open(file.getPath())) {
      ParquetFooter footer = ParquetFooter.read(channel);
      ParquetMapping mapping =
          ParquetMapping.create(file, footer, new ColumnMatcher(schema, skipsUnknown));
      boolean omitsRequiredColumn =
          schema.columns().stream()
              .anyMatch(column -> !column.nullable() && !mapping.columns().containsValue(column));
      if (footer.getRowCount() < minRowCount
          || !mapping.impliedColumns().isEmpty()
          || omitsRequiredColumn) {
        return Optional.empty();
      }
      ValueConverter converter = new ValueConverter(schema, options);
      Map<Integer, ColumnBounds> bounds = new ConcurrentHashMap<>();
      IntStream indexes = mapping.columns().keySet().stream().mapToInt(Integer::intValue);
      ColumnTasks.runAll(
          PageMemory.reserveForColumnThreads(channel, footer) ? indexes.parallel() : indexes,
          index -> {
            Column column = requireNonNull(mapping.columns().get(index));
            new ColumnInspector(
                    ByteSource.ofFile(channel),
                    footer,
                    footer.getColumns().get(index),
                    column,
                    value -> converter.convertValue(value, column))
                .inspectValues()
                .ifPresent(found -> bounds.put(column.id(), found));
          });
      Map<Integer, String> names = new LinkedHashMap<>();
      mapping
          .columns()
          .forEach(
              (index, column) -> names.put(column.id(), footer.getColumns().get(index).getName()));
      return bounds.size() < names.size()
          ? Optional.empty()
          : Optional.of(
              new LocalParquet(file.getPath(), footer.getRowCount(), names, new Bounds(bounds)));
    } catch (IOException | InvalidInputException _) {
      return Optional.empty(); // The row reader reports the problem, with its position.
    }
  }

  private final class FileReader extends FlatteningReader {
    private @Nullable ParquetDecoder decoder;
    private List<String> names = List.of();
    private long rowNumber;

    FileReader(TableSchema schema) {
      super(schema, options);
    }

    @Override
    protected @Nullable NamedRow readNestedRow() throws IOException {
      if (decoder == null) {
        FileChannel channel =
            file.isCompressed() ? decompressFile() : register(FileChannel.open(file.getPath()));
        ParquetFooter footer = ParquetFooter.readNested(channel);
        ParquetMapping.checkNoDurations(footer, getMatcher());
        addImpliedColumns(ParquetMapping.listImpliedColumns(file, footer));
        names = footer.getColumnNames();
        if (!footer.hasNestedColumns() && !options.addsUnknownColumns()) {
          setColumnNames(names);
        } else if (footer.getRowCount() == 0) {
          checkColumnNames(names);
        }
        decoder = new ParquetDecoder(channel, footer, footer.getColumns());
      }
      rowNumber++;
      @Nullable Object[] values = decoder.readRow();
      return values == null ? null : new NamedRow(names, values);
    }

    /** Parquet is read from its end, which needs random access. */
    private FileChannel decompressFile() throws IOException {
      TemporaryCopy copy = register(TemporaryCopy.create());
      try (InputStream input = file.openStream()) {
        copy.appendStream(input);
      }
      return copy.channel();
    }

    @Override
    public String describePosition() {
      return rowNumber == 0 ? file.displayName() : file.displayName() + ", row " + rowNumber;
    }
  }
}
