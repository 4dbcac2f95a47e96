package dev.lockstep.input.arrow;

import com.google.common.hash.Hasher;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.input.InputOptions;
import dev.lockstep.input.reader.InputFile;
import dev.lockstep.input.reader.NamedRow;
import dev.lockstep.input.reader.NamedRowReader;
import dev.lockstep.input.reader.RowFingerprint;
import dev.lockstep.input.value.InputFailures;
import dev.lockstep.parquet.ColumnReader;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.staging.RowReader;
import dev.lockstep.staging.RowSource;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** An Arrow IPC stream or file. */
public record ArrowFileRows(InputFile file, InputOptions options) implements RowSource {
  /** For smaller files, setting up threads and buffers costs more than it gains. */
  private static final long MIN_BULK_BYTES = 1 << 20;

  @Override
  public RowReader openReader(TableSchema schema) {
    return new NamedRowReader(schema, options) {
      private final ArrowStream stream = register(new ArrowStream(file));

      @Override
      protected @Nullable NamedRow readNamedRow() throws IOException {
        return stream.readRow();
      }

      @Override
      public String describePosition() {
        return stream.describePosition();
      }
    };
  }

  @Override
  public Optional<ColumnReader> openColumnReader(TableSchema schema) throws IOException {
    if (Files.size(file.path()) < MIN_BULK_BYTES) {
      return Optional.empty();
    }
    ArrowStream stream = new ArrowStream(file);
    ColumnReader reader = null;
    try {
      ArrowCursor firstBatch = stream.readBatch();
      if (firstBatch != null && !firstBatch.getNames().isEmpty()) {
        reader = new ArrowColumnReader(firstBatch, stream, schema, options);
      }
      return Optional.ofNullable(reader);
    } finally {
      if (reader == null) {
        stream.close();
      }
    }
  }

  /** Hashes values, because batch boundaries and padding vary between encodings of one table. */
  @Override
  public void updateFingerprint(Hasher hasher) {
    RowFingerprint fingerprint = new RowFingerprint(hasher);
    ArrowStream stream = new ArrowStream(file);
    try (stream) {
      stream.addBatches(fingerprint);
    } catch (InvalidInputException e) {
      throw e.withPosition(stream.describePosition());
    } catch (IOException e) {
      throw InputFailures.describeFailure(e).withPosition(stream.describePosition());
    }
    fingerprint.finish();
  }
}
