package dev.lockstep.input.arrow;

import com.google.common.base.Suppliers;
import com.google.common.hash.Hasher;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.input.InputOptions;
import dev.lockstep.input.reader.FlatteningReader;
import dev.lockstep.input.reader.ImpliedColumn;
import dev.lockstep.input.reader.InputFile;
import dev.lockstep.input.reader.NamedRow;
import dev.lockstep.input.reader.PandasIndex;
import dev.lockstep.input.reader.RowFingerprint;
import dev.lockstep.input.value.InputFailures;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.write.ColumnReader;
import dev.lockstep.staging.ColumnBatch;
import dev.lockstep.staging.ColumnMatcher;
import dev.lockstep.staging.RowReader;
import dev.lockstep.staging.RowSource;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An Arrow IPC stream or file. */
public final class ArrowFileRows implements RowSource {
  /** For smaller files, setting up threads and buffers costs more than it gains. */
  private static final long MIN_BULK_BYTES = 1 << 20;

  private final InputFile file;
  private final InputOptions options;

  private final boolean hashesByRow;

  /** Set by the fingerprint's pass, because opening a small stream costs more than its rows. */
  private volatile @Nullable Summary summary;

  private record Summary(BatchTotals totals, boolean mayIgnoreColumns) {}

  public ArrowFileRows(InputFile file, InputOptions options) {
    this(file, options, /* hashesByRow= */ false);
  }

  private ArrowFileRows(InputFile file, InputOptions options, boolean hashesByRow) {
    this.file = file;
    this.options = options;
    this.hashesByRow = hashesByRow;
  }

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

  private final class FileReader extends FlatteningReader {
    private final ArrowStream stream = register(new ArrowStream(file));
    private boolean isStarted;

    FileReader(TableSchema schema) {
      super(schema, options);
    }

    @Override
    protected @Nullable NamedRow readNestedRow() throws IOException {
      NamedRow row = stream.readRow();
      if (!isStarted) {
        isStarted = true;
        addImpliedColumns(listImpliedColumns(stream));
      }
      return row;
    }

    @Override
    public String describePosition() {
      return stream.describePosition();
    }
  }

  private List<ImpliedColumn> listImpliedColumns(ArrowStream stream) throws IOException {
    Supplier<Long> rowCount = Suppliers.memoize(this::countRows);
    return file.listImpliedColumns(
        stream.findPandasIndex().map(index -> index.toColumn(rowCount::get)));
  }

  private long countRows() {
    try (ArrowStream stream = new ArrowStream(file)) {
      return stream.visitBatches(_ -> {}).rowCount();
    } catch (IOException e) {
      throw InputFailures.describeFailure(e);
    }
  }

  @Override
  public Optional<ColumnReader> openColumnReader(TableSchema schema) throws IOException {
    if (file.content().size() < MIN_BULK_BYTES) {
      return Optional.empty();
    }
    ArrowStream stream = new ArrowStream(file);
    ColumnReader reader = null;
    try {
      ArrowCursor firstBatch = stream.readBatch();
      if (firstBatch != null && canReadByColumn(stream, firstBatch, schema)) {
        stream.startReadingByColumn();
        reader = new ArrowColumnReader(firstBatch, stream, schema, options);
      }
      return Optional.ofNullable(reader);
    } finally {
      if (reader == null) {
        stream.close();
      }
    }
  }

  @Override
  public boolean mayIgnoreColumns() {
    Summary known = summary;
    if (known != null) {
      return known.mayIgnoreColumns();
    }
    try (ArrowStream stream = new ArrowStream(file)) {
      return stream.readBatch() == null || mayIgnoreColumns(stream);
    } catch (IOException | LockstepException _) {
      return true; // Loading reports the error with its position.
    }
  }

  private boolean mayIgnoreColumns(ArrowStream stream) throws IOException {
    List<String> names = stream.getColumnNames();
    return names.isEmpty()
        || options.ignoresUnknownColumns()
        || stream.hasNestedColumns()
        || names.contains(ColumnMatcher.UNNAMED_INDEX)
        || !listImpliedColumns(stream).isEmpty();
  }

  private boolean canReadByColumn(ArrowStream stream, ArrowCursor batch, TableSchema schema)
      throws IOException {
    return !batch.getNames().isEmpty()
        && !batch.hasNestedColumns()
        && ImpliedColumn.selectOmitted(
                listImpliedColumns(stream), batch.getNames(), new ColumnMatcher(schema))
            .isEmpty();
  }

  @Override
  public Optional<ColumnBatch> readBatch(TableSchema schema) throws IOException {
    if (file.content().size() > ColumnBatch.MAX_INPUT_BYTES) {
      return Optional.empty();
    }
    BatchTotals totals = getTotals();
    try (ArrowStream stream = new ArrowStream(file)) {
      ArrowCursor batch = stream.readBatch();
      if (batch == null || !canReadByColumn(stream, batch, schema)) {
        return Optional.empty();
      }
      stream.startReadingByColumn();
      return ArrowColumnReader.copySmallBatches(batch, stream, totals, schema, options);
    }
  }

  private BatchTotals getTotals() throws IOException {
    Summary known = summary;
    if (known != null) {
      return known.totals();
    }
    try (ArrowStream stream = new ArrowStream(file)) {
      return stream.visitBatches(_ -> {});
    }
  }

  @Override
  public Optional<RowSource> findFormat3Source() {
    return Optional.of(new ArrowFileRows(file, options, /* hashesByRow= */ true));
  }

  /** Hashes values, because batch boundaries and padding vary between encodings of one table. */
  @Override
  public void updateFingerprint(Hasher hasher) {
    RowFingerprint rows = new RowFingerprint(hasher);
    ColumnFingerprint columns = new ColumnFingerprint();
    ArrowStream stream = new ArrowStream(file);
    Optional<PandasIndex> index;
    try (stream) {
      BatchTotals totals =
          stream.visitBatches(
              batch -> {
                if (hashesByRow) {
                  ArrowFingerprints.addRows(batch, batch.getRowCount(), rows);
                } else {
                  addColumns(batch, columns);
                }
              });
      index = stream.findPandasIndex();
      summary = new Summary(totals, mayIgnoreColumns(stream));
    } catch (InvalidInputException e) {
      throw e.withPosition(stream.describePosition());
    } catch (IOException e) {
      throw InputFailures.describeFailure(e).withPosition(stream.describePosition());
    }
    if (hashesByRow) {
      rows.finish();
    } else {
      columns.finish(hasher);
    }
    index.ifPresent(
        range ->
            hasher.putUnencodedChars(range.name()).putLong(range.start()).putLong(range.step()));
    file.hashPartitionValues(hasher);
    // The defaults add nothing, so that stored outcomes keep their fingerprints.
    if (!options.equals(InputOptions.DEFAULT)) {
      hasher.putUnencodedChars(options.toFingerprintText());
    }
  }

  private static void addColumns(ArrowCursor batch, ColumnFingerprint columns) {
    try {
      columns.addBatch(batch);
      batch.skipRows(batch.getRowCount());
    } catch (InvalidInputException e) {
      // Decoding by row names the row and the column.
      for (int row = 0; row < batch.getRowCount(); row++) {
        var _ = batch.readRow();
      }
      throw e;
    }
  }
}
