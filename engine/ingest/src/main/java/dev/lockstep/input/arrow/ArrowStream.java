package dev.lockstep.input.arrow;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.lockstep.common.LockstepException;
import dev.lockstep.input.reader.InputFile;
import dev.lockstep.input.reader.NamedRow;
import dev.lockstep.input.reader.PandasIndex;
import dev.lockstep.parquet.InvalidInputException;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.OutOfMemoryException;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.Float2Vector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamReader;
import org.apache.arrow.vector.util.ValueVectorUtility;
import org.apache.arrow.vector.validate.ValidateVectorBufferVisitor;
import org.jspecify.annotations.Nullable;

/** Reads the rows of an Arrow IPC stream, holding one record batch in memory. */
public final class ArrowStream implements ArrowColumnReader.Batches {
  private static final long MAX_BATCH_BYTES = 1L << 30;

  /** Up to this size, reserving all values is cheaper than finding the longest. */
  private static final long MAX_UNMEASURED_BYTES = 2 << 20;

  private final InputFile file;
  private final BufferAllocator allocator = new ReclaimingAllocator(MAX_BATCH_BYTES);
  private @Nullable ArrowStreamReader reader;
  private @Nullable ArrowCursor cursor;
  private long earlierRowCount;
  private boolean isReadByColumn;

  public ArrowStream(InputFile file) {
    this.file = file;
  }

  public @Nullable NamedRow readRow() throws IOException {
    return translateErrors(
        () -> {
          NamedRow row = cursor == null ? null : cursor.readRow();
          while (row == null && readBatch() != null) {
            row = requireNonNull(cursor).readRow();
          }
          return row;
        });
  }

  @Override
  public @Nullable ArrowCursor readBatch() throws IOException {
    return translateErrors(
        () -> {
          if (reader == null) {
            reader =
                new CheckedStreamReader(
                    new ArrowMessageReader(ArrowFiles.openStream(file), allocator), allocator);
          }
          if (!reader.loadNextBatch()) {
            return null;
          }
          earlierRowCount = getRowNumber();
          cursor = null;
          validateBatch(reader.getVectorSchemaRoot());
          reserveBatch();
          cursor = new ArrowCursor(reader.getVectorSchemaRoot(), reader);
          return cursor;
        });
  }

  /**
   * Arrow's type validation refuses every map and half-precision float, so nested and such vectors
   * get only that of their buffers.
   */
  private static void validateBatch(VectorSchemaRoot batch) {
    for (FieldVector vector : batch.getFieldVectors()) {
      checkState(
          vector.getValueCount() == batch.getRowCount(),
          "column '%s' has %s values for %s rows",
          vector.getName(),
          vector.getValueCount(),
          batch.getRowCount());
      if (vector.getField().getChildren().isEmpty() && !(vector instanceof Float2Vector)) {
        ValueVectorUtility.validate(vector);
      } else {
        vector.accept(new ValidateVectorBufferVisitor(), null);
      }
    }
  }

  /** Reserves the memory of a column reader, for the current batch and all later ones. */
  void startReadingByColumn() throws IOException {
    isReadByColumn = true;
    reserveBatch();
  }

  private void reserveBatch() throws IOException {
    BatchMemory memory = new BatchMemory(requireNonNull(reader).getVectorSchemaRoot(), reader);
    long heldValueBytes = memory.measureValueBuffers();
    if (heldValueBytes > MAX_UNMEASURED_BYTES) {
      heldValueBytes = isReadByColumn ? memory.measureLongestValues() : memory.measureLongestRow();
    }
    BatchMemory.reserveBatch(allocator.getAllocatedMemory(), heldValueBytes);
  }

  /** Returns the names of the last batch, or none before the first. */
  List<String> getColumnNames() {
    return cursor == null ? List.of() : cursor.getNames();
  }

  boolean hasNestedColumns() {
    return cursor != null && cursor.hasNestedColumns();
  }

  /** Valid after the first read. */
  Optional<PandasIndex> findPandasIndex() throws IOException {
    return Optional.ofNullable(
            requireNonNull(reader)
                .getVectorSchemaRoot()
                .getSchema()
                .getCustomMetadata()
                .get(PandasIndex.METADATA_KEY))
        .flatMap(PandasIndex::parse);
  }

  /** Passes all remaining batches to {@code visitor}. */
  BatchTotals visitBatches(Consumer<ArrowCursor> visitor) throws IOException {
    return requireNonNull(
        translateErrors(
            () -> {
              BatchTotals totals = BatchTotals.NONE;
              for (ArrowCursor batch = readBatch(); batch != null; batch = readBatch()) {
                visitor.accept(batch);
                totals = totals.addBatch(batch);
              }
              return totals;
            }));
  }

  private interface Read<T> {
    @Nullable T run() throws IOException;
  }

  private static <T> @Nullable T translateErrors(Read<T> read) throws IOException {
    try {
      return read.run();
    } catch (LockstepException e) {
      throw e;
    } catch (OutOfMemoryException e) {
      throw new InvalidInputException(
          "a record batch exceeds the limit of %d bytes; write smaller batches"
              .formatted(MAX_BATCH_BYTES),
          e);
    } catch (RuntimeException e) {
      // Arrow reports damaged input with whichever exception it runs into.
      throw new InvalidInputException("not a valid Arrow stream: " + e, e);
    }
  }

  private long getRowNumber() {
    return earlierRowCount + (cursor == null ? 0 : cursor.getRowNumber());
  }

  String describePosition() {
    return getRowNumber() == 0
        ? file.displayName()
        : file.displayName() + ", row " + getRowNumber();
  }

  @Override
  public void close() throws IOException {
    try (allocator) {
      if (reader != null) {
        reader.close();
      }
    }
  }
}
