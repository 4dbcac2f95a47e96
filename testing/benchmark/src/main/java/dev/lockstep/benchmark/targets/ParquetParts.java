package dev.lockstep.benchmark.targets;

import dev.lockstep.benchmark.data.Operation;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Writes the rows of an operation as a Parquet file, with DuckDB's default settings. */
final class ParquetParts {
  private static final DuckDbPool POOL = new DuckDbPool();

  private ParquetParts() {}

  static void writeRows(Operation operation, OutputStream output) {
    try {
      Path file = Files.createTempFile("lockstep-bench", ".parquet");
      try {
        writeFile(operation, file);
        Files.copy(file, output);
      } finally {
        Files.delete(file);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void writeFile(Operation operation, Path file) {
    POOL.runWrite(
        connection -> {
          DuckDbPool.execute(
              connection,
              "CREATE OR REPLACE TEMP TABLE part (%s)"
                  .formatted(operation.table().shape().formatColumnDefinitions()));
          DuckDbTarget.appendRows(
              connection.createAppender("temp", "main", "part"),
              operation.table(),
              operation.rows());
          DuckDbPool.execute(
              connection, "COPY part TO '%s'".formatted(file.toString().replace("'", "''")));
          return true;
        });
  }
}
