package dev.lockstep.input;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.io.ByteSource;
import dev.lockstep.input.arrow.ArrowFileRows;
import dev.lockstep.input.csv.CsvRows;
import dev.lockstep.input.json.NdjsonRows;
import dev.lockstep.input.parquet.ParquetRows;
import dev.lockstep.input.reader.InputFile;
import dev.lockstep.input.reader.PartitionPaths;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.staging.RowSource;
import java.nio.file.Path;
import java.util.List;

/** Opens local files as row sources. */
public final class InputFiles {
  private InputFiles() {}

  /**
   * Returns the rows of {@code file}, which must not change while they are in use. Nothing is read
   * yet.
   *
   * @param displayName the path of the file in error messages, whose {@code name=value} directories
   *     supply omitted columns
   */
  public static RowSource open(
      Path file, InputFormat format, String displayName, InputOptions options) {
    return open(new InputFile(file, displayName), format, options);
  }

  /** Opens a file in memory, which must not be Parquet. */
  public static RowSource open(
      byte[] content, InputFormat format, String displayName, InputOptions options) {
    return open(ByteSource.wrap(content), format, displayName, options);
  }

  /** Like {@link #open(byte[], InputFormat, String, InputOptions)}, for several arrays. */
  public static RowSource open(
      ByteSource content, InputFormat format, String displayName, InputOptions options) {
    checkArgument(format != InputFormat.PARQUET, "%s must be a local file", displayName);
    return open(new InputFile(null, content, displayName), format, options);
  }

  private static RowSource open(InputFile input, InputFormat format, InputOptions options) {
    return switch (format) {
      case CSV -> new CsvRows(input, options);
      case NDJSON -> new NdjsonRows(input, options);
      case PARQUET -> new ParquetRows(input, options);
      case ARROW -> new ArrowFileRows(input, options);
    };
  }

  /** Opens {@code file} in the format that its extension names, with default options. */
  public static RowSource open(Path file) {
    String name = PartitionPaths.getPartitionedName(file);
    return open(file, InputFormat.fromFileName(name), name, InputOptions.DEFAULT);
  }

  /**
   * Returns whether {@code relativePath}, in the output directory of a job, names rows and not a
   * marker, checksum or temporary file.
   *
   * @throws InvalidInputException if it is the log of a table format, whose directory also holds
   *     deleted rows
   */
  public static boolean isDataFile(String relativePath) {
    List<String> segments = Splitter.on('/').splitToList(relativePath);
    TransactionLogs.checkSegments(segments);
    return !relativePath.endsWith("_$folder$")
        && !segments.getLast().isEmpty()
        && segments.stream()
            .noneMatch(
                name -> name.startsWith(".") || (name.startsWith("_") && !name.contains("=")));
  }
}
