package dev.lockstep.input.arrow;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.lockstep.input.reader.RowFingerprint;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.Float8Vector;
import org.apache.arrow.vector.IntVector;
import org.jspecify.annotations.Nullable;

/** Adds record batches to a fingerprint. Slices are encoded in parallel and hashed in order. */
public final class ArrowFingerprints {
  private static final int SLICE_ROW_COUNT = 2_048;
  private static final int INITIAL_SLICE_BYTES = 64 << 10;
  private static final int MAX_SLICE_BYTES = 4 << 20;
  private static final int MAX_PENDING_SLICES = 8;

  /** The encoding of the first {@code rowCount} rows of a slice. */
  private record EncodedRows(ByteString bytes, int rowCount) {}

  private ArrowFingerprints() {}

  /** Reads all rows of {@code batch}. After a failure, its row number is that of the bad row. */
  public static void addBatch(ArrowCursor batch, RowFingerprint fingerprint) {
    Queue<CompletableFuture<EncodedRows>> pending = new ArrayDeque<>();
    int sliceCount = batch.getRowCount() / SLICE_ROW_COUNT;
    try {
      for (int sliceIndex = 0; sliceIndex < sliceCount; sliceIndex++) {
        while (pending.size() < Math.min(MAX_PENDING_SLICES, sliceCount - sliceIndex)) {
          ArrowCursor slice = batch.copyAt((sliceIndex + pending.size()) * SLICE_ROW_COUNT);
          pending.add(CompletableFuture.supplyAsync(() -> encodeSlice(slice)));
        }
        EncodedRows encoded = pending.remove().join();
        fingerprint.addEncodedRows(encoded.bytes());
        batch.skipRows(encoded.rowCount());
        addRows(batch, SLICE_ROW_COUNT - encoded.rowCount(), fingerprint);
      }
    } finally {
      // The caller frees the vectors, so no task may outlive this call.
      pending.forEach(slice -> slice.handle((_, _) -> true).join());
    }
    addRows(batch, batch.getRowCount() - batch.getRowNumber(), fingerprint);
  }

  /** Leaves a bad row, and the rows beyond {@link #MAX_SLICE_BYTES}, to the hashing thread. */
  private static EncodedRows encodeSlice(ArrowCursor slice) {
    ByteString.Output output = ByteString.newOutput(INITIAL_SLICE_BYTES);
    RowFingerprint encoder = new RowFingerprint(output);
    BatchValues values = new BatchValues(slice);
    int rowCount = 0;
    try {
      for (; rowCount < SLICE_ROW_COUNT && output.size() < MAX_SLICE_BYTES; rowCount++) {
        values.addNextRow(encoder);
      }
    } catch (RuntimeException _) {
      return new EncodedRows(ByteString.EMPTY, 0);
    }
    encoder.flush();
    return new EncodedRows(output.toByteString(), rowCount);
  }

  static void addRows(ArrowCursor cursor, int rowCount, RowFingerprint fingerprint) {
    BatchValues values = new BatchValues(cursor);
    for (int i = 0; i < rowCount; i++) {
      values.addNextRow(fingerprint);
    }
  }

  /** Writes what {@link ArrowCursor#readRow} returns, without objects for the common types. */
  private static final class BatchValues implements RowFingerprint.Values {
    private final ArrowCursor cursor;

    /** Null for a column whose values must be decoded. */
    private final @Nullable FieldVector[] directVectors;

    private @Nullable Object decodedValue;
    private int rowIndex;

    BatchValues(ArrowCursor cursor) {
      this.cursor = cursor;
      this.directVectors = new FieldVector[cursor.getNames().size()];
      for (int index = 0; index < directVectors.length; index++) {
        FieldVector vector = cursor.getVector(index);
        boolean hasCommonType =
            vector instanceof BigIntVector
                || vector instanceof IntVector
                || vector instanceof Float8Vector;
        directVectors[index] = hasCommonType && ArrowCursor.storesValues(vector) ? vector : null;
      }
    }

    void addNextRow(RowFingerprint fingerprint) {
      rowIndex = cursor.getRowNumber();
      cursor.skipRows(1);
      fingerprint.addRow(cursor.getNames(), this, 0);
    }

    @Override
    public boolean isNull(int index) {
      FieldVector vector = directVectors[index];
      if (vector != null) {
        return vector.isNull(rowIndex);
      }
      decodedValue = cursor.decodeNamedValue(index, rowIndex);
      return decodedValue == null;
    }

    @Override
    public void writeValue(int index, RowFingerprint target) {
      FieldVector vector = directVectors[index];
      if (vector instanceof BigIntVector integers) {
        target.writeLong(integers.get(rowIndex));
      } else if (vector instanceof IntVector integers) {
        target.writeLong(integers.get(rowIndex));
      } else if (vector instanceof Float8Vector doubles) {
        target.writeDouble(doubles.get(rowIndex));
      } else {
        target.writeValue(requireNonNull(decodedValue));
      }
    }
  }
}
