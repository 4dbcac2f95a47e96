package dev.lockstep.input.parquet;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.data.ParquetTail;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.input.InputOptions;
import dev.lockstep.input.TransactionLogs;
import dev.lockstep.input.reader.InputFile;
import dev.lockstep.input.reader.PartitionPaths;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.metadata.ParquetFooter;
import dev.lockstep.staging.Stager;
import dev.lockstep.storage.ObjectNotFoundException;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.StoreLocation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Validates Parquet files in the object store, so that a table can reference them. Thread-safe. See
 * journal/imports.md.
 */
public final class ParquetImporter {
  private final ObjectStore store;
  private final Stager stager;
  private final Function<Supplier<List<DataFile>>, List<DataFile>> loadRunner;

  /** {@code stager} receives the files that need a conversion. */
  public ParquetImporter(ObjectStore store, Stager stager) {
    this(store, stager, Supplier::get);
  }

  /** {@code loadRunner} runs the decoding of each downloaded file, and may repeat it. */
  public ParquetImporter(
      ObjectStore store,
      Stager stager,
      Function<Supplier<List<DataFile>>, List<DataFile>> loadRunner) {
    this.loadRunner = loadRunner;
    this.store = store;
    // Compaction merges packed files, which would lose their source URIs.
    this.stager = stager.withoutPacking();
  }

  /**
   * Reads the whole object at {@code uri}. Returns a reference to it if scans can read it as it is,
   * and otherwise the files that an upload of it would stage.
   *
   * @throws InvalidInputException if an upload of the file would be refused
   */
  public List<DataFile> importFile(String uri, TableSchema schema) {
    return importFile(uri, /* directoryLength= */ uri.length(), schema, InputOptions.DEFAULT);
  }

  /** Imports a file of the directory that the first {@code directoryLength} characters name. */
  public List<DataFile> importFile(
      String uri, int directoryLength, TableSchema schema, InputOptions options) {
    checkImportable(store.getLocation(), uri, schema);
    String key = store.getLocation().toAbsoluteKey(uri);
    long sizeBytes =
        store
            .findSize(key)
            .orElseThrow(
                () ->
                    new InvalidInputException(
                        uri
                            + ": the object does not exist; end the URI with '/' to import a directory"));
    String displayName = PartitionPaths.markLoadedDirectory(uri, directoryLength);
    return downloadCopy(
        key,
        sizeBytes,
        copy ->
            loadRunner.apply(
                () -> importCopy(new InputFile(copy, displayName), key, schema, options)));
  }

  /** Reads a local file. */
  public interface CopyReader<T> {
    T readCopy(Path copy) throws IOException;
  }

  /** Passes a temporary copy of {@code uri} to {@code reader}, and names the URI in its errors. */
  public <T> T readCopy(String uri, long sizeBytes, CopyReader<T> reader) {
    return downloadCopy(
        uri,
        sizeBytes,
        copy -> {
          try {
            return reader.readCopy(copy);
          } catch (InvalidInputException e) {
            throw e.withPosition(uri);
          }
        });
  }

  private <T> T downloadCopy(String uri, long sizeBytes, CopyReader<T> reader) {
    try {
      Path copy = stager.createScratchFile();
      try {
        store.downloadRange(uri, 0, sizeBytes, copy);
        return reader.readCopy(copy);
      } finally {
        Files.deleteIfExists(copy);
      }
    } catch (ObjectNotFoundException e) {
      throw new InvalidInputException(uri + ": the object does not exist", e);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot import " + uri, e);
    }
  }

  private List<DataFile> importCopy(
      InputFile copy, String key, TableSchema schema, InputOptions options) {
    readFooter(copy).ifPresent(footer -> TransactionLogs.checkFooter(key, footer));
    ParquetRows rows = new ParquetRows(copy, options);
    Optional<DataFile> reference =
        referenceObject(rows, key, schema, schema.id(), /* skipsUnknown= */ false);
    return reference.isPresent()
        ? List.of(reference.get())
        : stager.stageRows(schema, rows).stream()
            .map(staged -> staged.file().withSourceUri(key))
            .toList();
  }

  /**
   * Decodes {@code rows}, a copy of the object {@code key}. Returns empty unless scans can read it
   * as it is.
   */
  public static Optional<DataFile> referenceObject(
      ParquetRows rows, String key, TableSchema schema, int schemaId, boolean skipsUnknown) {
    return rows.inspectFile(schema, /* minRowCount= */ 1, skipsUnknown)
        .map(
            file ->
                new DataFile(
                    describeImport(file.path(), key),
                    file.rowCount(),
                    schemaId,
                    List.copyOf(file.columnNames().keySet()),
                    List.copyOf(file.columnNames().values()),
                    file.bounds()));
  }

  private static Optional<ParquetFooter> readFooter(InputFile copy) {
    try (FileChannel channel = FileChannel.open(copy.getPath())) {
      return Optional.of(ParquetFooter.readNested(channel));
    } catch (IOException | InvalidInputException _) {
      return Optional.empty(); // The row reader decompresses the file, or reports the problem.
    }
  }

  private static FileLocation describeImport(Path copy, String key) {
    try {
      return ParquetTail.describeImport(copy, key);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot import " + key, e);
    }
  }

  /** Refuses a {@code uri} or a {@code schema} that no import can have. */
  public static void checkImportable(StoreLocation warehouse, String uri, TableSchema schema) {
    checkImportable(warehouse, uri);
    if (schema.hasPrimaryKey()) {
      throw createRefusal(uri, "the table has a primary key; upsert the file instead");
    }
  }

  public static void checkImportable(StoreLocation warehouse, String uri) {
    if (!StoreLocation.isAbsolute(uri)) {
      throw createRefusal(uri, "it is not of the form s3://bucket/key");
    }
    if (warehouse.containsKey(uri)) {
      throw createRefusal(uri, "it lies inside the warehouse, whose objects cleanup may delete");
    }
  }

  private static LockstepException createRefusal(String uri, String problem) {
    return new LockstepException(
        ErrorCode.INVALID_REQUEST, "cannot import '%s': %s".formatted(uri, problem));
  }
}
