package dev.lockstep.input;

import dev.lockstep.input.arrow.ArrowFileRows;
import dev.lockstep.input.csv.CsvRows;
import dev.lockstep.input.json.NdjsonRows;
import dev.lockstep.input.parquet.ParquetRows;
import dev.lockstep.input.reader.InputFile;
import dev.lockstep.staging.RowSource;
import java.nio.file.Path;

/** Opens local files as row sources. */
public final class InputFiles {
  private InputFiles() {}

  /**
   * Returns the rows of {@code file}, which must not change while they are in use. Nothing is read
   * yet.
   *
   * @param displayName the name of the file in error messages
   */
  public static RowSource open(
      Path file, InputFormat format, String displayName, InputOptions options) {
    InputFile input = new InputFile(file, displayName);
    return switch (format) {
      case CSV -> new CsvRows(input, options);
      case NDJSON -> new NdjsonRows(input, options);
      case PARQUET -> new ParquetRows(input, options);
      case ARROW -> new ArrowFileRows(input, options);
    };
  }

  /** Opens {@code file} in the format that its extension names, with default options. */
  public static RowSource open(Path file) {
    String name = String.valueOf(file.getFileName());
    return open(file, InputFormat.fromFileName(name), name, InputOptions.DEFAULT);
  }
}
