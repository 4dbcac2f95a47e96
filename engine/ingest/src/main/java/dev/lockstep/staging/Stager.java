package dev.lockstep.staging;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.lockstep.common.CommitTimer;
import dev.lockstep.common.ComputeThreads;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LoadMemory;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.change.ColumnHashes;
import dev.lockstep.format.data.DataPack;
import dev.lockstep.format.data.LocalFile;
import dev.lockstep.format.data.ParquetTail;
import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.format.filter.KeyHashes;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.shard.WriteLayout;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileEncoding;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.write.BatchWriter;
import dev.lockstep.parquet.write.ColumnBuffer;
import dev.lockstep.parquet.write.ColumnGroups;
import dev.lockstep.parquet.write.ColumnPipeline;
import dev.lockstep.parquet.write.ColumnReader;
import dev.lockstep.parquet.write.EncodingProfile;
import dev.lockstep.parquet.write.ParquetEncoder;
import dev.lockstep.parquet.write.RowOrder;
import dev.lockstep.storage.ObjectStore;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stages the files of one commit attempt. Thread-safe.
 *
 * <p>Small files are collected in memory and written by {@link #finish} with one PUT. Large files
 * are uploaded as they are produced, so the existence of the data pack proves that all of the
 * attempt's files exist.
 */
public final class Stager {
  private static final Logger LOG = LoggerFactory.getLogger(Stager.class);

  /** A large input continues in a new file once the current one has reached this size. */
  private static final int TARGET_FILE_BYTES = 32 << 20;

  /** Uploads overlap the encoding of later files, and each keeps its file on the scratch disk. */
  private static final int MAX_CONCURRENT_UPLOADS = 4;

  /** Bounds the memory of one attempt. Files that no longer fit are uploaded one by one. */
  private static final int MAX_PACK_BYTES = 32 << 20;

  private static final int MAX_RETAINED_UPLOAD_COUNT = 4;

  /** More values would often exceed the size of a packed file without compression. */
  private static final int MAX_FAST_VALUE_COUNT = ParquetTail.MAX_WHOLE_FILE_BYTES / 5;

  /** A smaller file saves less in that profile than its rewrite for an Iceberg export costs. */
  private static final int MIN_INTERMEDIATE_ROW_COUNT = 8_192;

  /** A packed file is held by itself, in the pack and in the sealed pack. */
  private static final int PACKED_COPY_COUNT = 3;

  private final ObjectStore store;
  private final StagingPrefix prefix;
  private final Path scratchDirectory;
  private final RandomGenerator random;
  private final DataPack pack;
  private final int maxPackBytes;
  private final LongPredicate packReservation;
  private final Map<FileLocation, byte[]> packedFiles = new LinkedHashMap<>();
  private final Map<FileLocation, byte[]> retainedUploads = new HashMap<>();
  private final Map<FileLocation, ColumnHashes> lookupHashes = new ConcurrentHashMap<>();
  private final Set<FileLocation> sampledFiles = ConcurrentHashMap.newKeySet();
  private boolean finished;

  /** Creates the stager that writes the attempt's data pack. */
  public Stager(
      ObjectStore store, StagingPrefix prefix, Path scratchDirectory, RandomGenerator random) {
    this(store, prefix, scratchDirectory, random, _ -> true);
  }

  /** A file is packed only if {@code packReservation} grants the bytes of heap that this takes. */
  public Stager(
      ObjectStore store,
      StagingPrefix prefix,
      Path scratchDirectory,
      RandomGenerator random,
      LongPredicate packReservation) {
    this(
        store,
        prefix,
        scratchDirectory,
        random,
        prefix.getDataPackKey(),
        MAX_PACK_BYTES,
        packReservation);
  }

  private Stager(
      ObjectStore store,
      StagingPrefix prefix,
      Path scratchDirectory,
      RandomGenerator random,
      String packKey,
      int maxPackBytes,
      LongPredicate packReservation) {
    this.store = store;
    this.prefix = prefix;
    this.scratchDirectory = scratchDirectory;
    this.random = random;
    this.pack = new DataPack(packKey);
    this.maxPackBytes = maxPackBytes;
    this.packReservation = packReservation;
  }

  /**
   * Creates one of any number of stagers whose packs do not complete the attempt. Finish it with an
   * empty change set.
   */
  public static Stager createPartial(
      ObjectStore store, StagingPrefix prefix, Path scratchDirectory, RandomGenerator random) {
    return new Stager(
        store,
        prefix,
        scratchDirectory,
        random,
        prefix.generatePackKey(random),
        MAX_PACK_BYTES,
        _ -> true);
  }

  /**
   * Returns a stager for the same attempt that gives each file its own object, and needs no {@link
   * #finish}.
   */
  public Stager withoutPacking() {
    return new Stager(
        store,
        prefix,
        scratchDirectory,
        random,
        pack.getObjectKey(),
        /* maxPackBytes= */ 0,
        packReservation);
  }

  /**
   * Encodes all rows of {@code source}, in memory that does not depend on their number.
   *
   * @return no file for no rows. Primary keys are unique within each file, and a later file
   *     replaces rows of an earlier one, so the files must be committed in this order.
   */
  public List<StagedFile> stageRows(TableSchema schema, RowSource source) {
    return stageRows(schema, source, Optional::empty, WriteLayout.UNDIVIDED, FileEncoding.PARQUET);
  }

  /**
   * A large batch is divided by {@code layout}. If its table declares no order, it is sorted by
   * {@code lookupColumnId}.
   *
   * @param smallFileEncoding must be Parquet for files that a client commits
   */
  public List<StagedFile> stageRows(
      TableSchema schema,
      RowSource source,
      Supplier<Optional<Integer>> lookupColumnId,
      WriteLayout layout,
      FileEncoding smallFileEncoding) {
    StagingOrder order = new StagingOrder(schema, lookupColumnId);
    WriteDivider divider = new WriteDivider(order, layout);
    try {
      Optional<ColumnBatch> batch = source.readBatch(schema);
      if (batch.isPresent()) {
        List<ColumnBuffer> buffers = batch.get().finishBuffers();
        return buffers.getFirst().getRowCount() == 0
            ? List.of()
            : stageSlices(divider, buffers, smallFileEncoding);
      }
      try (ColumnReader reader = source.openColumnReader(schema).orElse(null)) {
        if (reader != null && schema.hasPrimaryKey()) {
          return stageKeyedColumns(divider, new ColumnGroups(schema.columns(), reader));
        }
        if (reader != null) {
          try (ColumnPipeline rowGroups = new ColumnPipeline(schema.columns(), reader)) {
            return stageColumns(schema, rowGroups);
          }
        }
      }
    } catch (IOException | InvalidInputException e) {
      // The row path names the row of a bad value, and ignores unused dictionary entries.
      // The message can quote a value, so it is not logged.
      LOG.info("loading row by row after {}", e.getClass().getSimpleName());
    } catch (LockstepException e) {
      // The columns hold their longest values at once, even if those are in different rows.
      if (e.getCode() != ErrorCode.LIMIT_EXCEEDED) {
        throw e;
      }
      LOG.info("loading row by row after code={}", e.getCode());
      LoadMemory.getCurrent().clearDeclarations();
    }
    return stageRowByRow(order, source);
  }

  /** Keys are deduplicated per row group, so each file holds only one. */
  private List<StagedFile> stageKeyedColumns(WriteDivider divider, ColumnGroups rowGroups)
      throws IOException {
    List<StagedFile> files = new ArrayList<>();
    while (true) {
      List<ColumnBuffer> buffers = rowGroups.readRowGroup(/* heldBytes= */ 0);
      if (buffers.isEmpty()) {
        return files;
      }
      files.addAll(stageSlices(divider, buffers, FileEncoding.PARQUET));
    }
  }

  private List<StagedFile> stageSlices(
      WriteDivider divider, List<ColumnBuffer> buffers, FileEncoding smallFileEncoding) {
    int rowCount = buffers.getFirst().getRowCount();
    boolean isBatch = smallFileEncoding == FileEncoding.BATCH && BatchWriter.canEncode(buffers);
    return divider
        .divideRows(buffers)
        .map(slice -> stageBuffers(divider.order(), slice, rowCount, isBatch))
        .toList();
  }

  /** A slice is encoded as all {@code writeRowCount} rows would be, which takes fewer bytes. */
  private StagedFile stageBuffers(
      StagingOrder order, List<ColumnBuffer> buffers, int writeRowCount, boolean isBatch) {
    TableSchema schema = order.schema();
    LoadMemory.getCurrent()
        .reserveBytes(
            LoadMemory.Purpose.ROW_GROUPS,
            ColumnGroups.estimateEncodingBytes(buffers)
                + (long) RowOrder.BYTES_PER_ROW * buffers.getFirst().getRowCount());
    PrimaryKey primaryKey = new PrimaryKey(schema);
    Optional<KeyHashes> keyHashes = primaryKey.hashColumns(buffers);
    int rowCount = buffers.getFirst().getRowCount();
    // Distinct hashes prove distinct keys.
    boolean isUnique =
        !schema.hasPrimaryKey()
            || keyHashes.filter(hashes -> hashes.countHashes() == rowCount).isPresent();
    RowOrder rows =
        !isUnique
            ? new RowOrder(primaryKey.selectLastRows(buffers))
            : order.listColumns(rowCount).isEmpty() ? null : new RowOrder(rowCount);
    if (rows != null) {
      order.sortBuffers(buffers, rows);
    }
    Consumer<ParquetEncoder> writer =
        rows == null
            ? encoder -> encoder.writeColumns(buffers)
            : encoder ->
                encoder.writeRows(buffers, rows.getRows(), ParquetEncoder.MAX_ROW_GROUP_ROW_COUNT);
    Consumer<ParquetEncoder> offloadedWriter =
        encoder -> ComputeThreads.runTask(rowCount, buffers.size(), () -> writer.accept(encoder));
    Optional<DataFile> batch =
        isBatch
            ? tryStageBatch(schema, rows == null ? buffers : selectRows(buffers, rows.getRows()))
            : Optional.empty();
    DataFile file =
        batch.isPresent()
            ? batch.get()
            : stageFile(schema, writeRowCount, /* isFinal= */ false, offloadedWriter);
    sampledFiles.add(file.location());
    order.hashBuffers(buffers).ifPresent(hashes -> lookupHashes.put(file.location(), hashes));
    return new StagedFile(file, keyHashes);
  }

  private static List<ColumnBuffer> selectRows(List<ColumnBuffer> buffers, int[] rows) {
    return List.copyOf(Lists.transform(buffers, values -> values.selectRows(rows)));
  }

  /**
   * Stages the {@code rows} of {@code buffers}, whose primary keys must be unique, as a column
   * batch. Returns empty if they are too large for one, or the pack is full.
   */
  public Optional<DataFile> tryStageBatch(
      TableSchema schema, List<ColumnBuffer> buffers, int[] rows) {
    return BatchWriter.canEncode(buffers)
        ? tryStageBatch(schema, selectRows(buffers, rows))
        : Optional.empty();
  }

  private Optional<DataFile> tryStageBatch(TableSchema schema, List<ColumnBuffer> buffers) {
    BatchWriter batch = new BatchWriter(buffers);
    return tryPackFile(batch.toByteArray())
        .map(location -> FileDescriptions.describeBatch(schema, batch, location));
  }

  private List<StagedFile> stageColumns(TableSchema schema, ColumnPipeline rowGroups)
      throws IOException {
    List<Future<DataFile>> uploads = new ArrayList<>();
    try (ExecutorService uploader = Executors.newVirtualThreadPerTaskExecutor()) {
      while (rowGroups.hasRowGroup()) {
        if (uploads.size() >= MAX_CONCURRENT_UPLOADS) {
          Futures.await(uploads.get(uploads.size() - MAX_CONCURRENT_UPLOADS));
        }
        ParquetEncoder encoder = new ParquetEncoder(schema.columns());
        LocalFile file =
            writeScratchFile(
                encoder, () -> rowGroups.writeRowGroup(encoder), rowGroups::hasRowGroup);
        uploads.add(
            uploader.submit(
                () -> FileDescriptions.describeParquetFile(schema, encoder, moveFile(file))));
      }
    }
    return uploads.stream()
        .map(upload -> new StagedFile(Futures.await(upload), Optional.empty()))
        .toList();
  }

  private interface RowGroupCheck {
    boolean hasRowGroup() throws IOException;
  }

  private LocalFile writeScratchFile(
      ParquetEncoder encoder, Runnable rowGroupWriter, RowGroupCheck rowGroups) throws IOException {
    Path file = createScratchFile();
    CRC32C checksum = new CRC32C();
    try (OutputStream output = new CheckedOutputStream(Files.newOutputStream(file), checksum)) {
      do {
        rowGroupWriter.run();
        encoder.drainTo(output);
      } while (encoder.getSize() < TARGET_FILE_BYTES
          && !encoder.isFooterFull()
          && rowGroups.hasRowGroup());
      output.write(encoder.finish());
      return new LocalFile(file, (int) checksum.getValue());
    } catch (IOException | RuntimeException e) {
      Files.delete(file);
      throw e;
    }
  }

  /** Creates an empty file, which the caller deletes. */
  public Path createScratchFile() throws IOException {
    return Files.createTempFile(scratchDirectory, "lockstep-staging-", ".parquet");
  }

  private FileLocation moveFile(LocalFile file) throws IOException {
    try {
      return packOrUploadFile(file);
    } finally {
      Files.delete(file.path());
    }
  }

  private FileLocation packOrUploadFile(LocalFile file) throws IOException {
    return Files.size(file.path()) <= ParquetTail.MAX_WHOLE_FILE_BYTES
        ? addFile(file.readContent())
        : uploadFile(file);
  }

  private List<StagedFile> stageRowByRow(StagingOrder order, RowSource source) {
    TableSchema schema = order.schema();
    List<StagedFile> files = new ArrayList<>();
    try (RowReader reader = source.openReader(schema)) {
      RowGroupReader rowGroups = new RowGroupReader(schema, reader);
      while (rowGroups.hasRowGroup()) {
        // Keys are deduplicated per row group, so a file of a keyed table holds only one.
        files.add(
            schema.hasPrimaryKey() || rowGroups.isExhausted()
                ? stageRowGroup(order, rowGroups.takeRowGroup())
                : stageRowGroups(schema, rowGroups));
      }
    }
    return files;
  }

  private StagedFile stageRowGroup(StagingOrder order, List<@Nullable Object[]> rows) {
    TableSchema schema = order.schema();
    Optional<KeyHashes> keyHashes = new PrimaryKey(schema).hashKeys(rows);
    List<@Nullable Object[]> ordered = order.sortRows(rows);
    DataFile file = stageFile(schema, rows.size(), encoder -> encoder.writeRowGroup(ordered));
    order.hashRows(rows).ifPresent(hashes -> lookupHashes.put(file.location(), hashes));
    return new StagedFile(file, keyHashes);
  }

  /** Stages the next row groups as one file, of which only one row group is on the heap. */
  private StagedFile stageRowGroups(TableSchema schema, RowGroupReader rowGroups) {
    ParquetEncoder encoder = new ParquetEncoder(schema.columns());
    try {
      LocalFile file =
          writeScratchFile(
              encoder,
              () -> encoder.writeRowGroup(rowGroups.takeRowGroup()),
              rowGroups::hasRowGroup);
      return new StagedFile(
          FileDescriptions.describeParquetFile(schema, encoder, moveFile(file)), Optional.empty());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write to scratchDirectory=" + scratchDirectory, e);
    }
  }

  /**
   * Stages one file of about {@code rowCount} rows, whose primary keys must be unique.
   *
   * @param writer writes the rows, and is called again if they do not fit in the pack
   */
  public DataFile stageFile(TableSchema schema, int rowCount, Consumer<ParquetEncoder> writer) {
    return stageFile(schema, rowCount, /* isFinal= */ true, writer);
  }

  /** Unless {@code isFinal}, compaction is expected to merge the file again. */
  public DataFile stageFile(
      TableSchema schema, int rowCount, boolean isFinal, Consumer<ParquetEncoder> writer) {
    if (maxPackBytes > 0 && (long) rowCount * schema.columns().size() <= MAX_FAST_VALUE_COUNT) {
      // Only Lockstep reads a packed file: an Iceberg export rewrites it.
      ParquetEncoder encoder = new ParquetEncoder(schema.columns(), EncodingProfile.FAST);
      writer.accept(encoder);
      Optional<FileLocation> location = tryPackFile(encoder.finish());
      if (location.isPresent()) {
        return FileDescriptions.describeParquetFile(schema, encoder, location.get());
      }
    }
    ParquetEncoder encoder =
        new ParquetEncoder(
            schema.columns(),
            isFinal || rowCount < MIN_INTERMEDIATE_ROW_COUNT
                ? EncodingProfile.PORTABLE
                : EncodingProfile.INTERMEDIATE);
    writer.accept(encoder);
    return finishFile(schema, encoder);
  }

  private DataFile finishFile(TableSchema schema, ParquetEncoder encoder) {
    return FileDescriptions.describeParquetFile(schema, encoder, addFile(encoder.finish()));
  }

  /**
   * Stages a local Parquet file that holds some or all columns of {@code schema}, under their
   * physical names and with their types. Its primary keys must be unique. The file may be modified;
   * the caller deletes it.
   *
   * @throws InvalidInputException if a NOT NULL column of the file holds a NULL
   */
  public StagedFile adoptFile(TableSchema schema, LocalFile file) {
    return adoptFile(schema, file, true);
  }

  /**
   * Like {@link #adoptFile}, but the file gets its own object, whose lifetime no other file
   * extends.
   */
  public StagedFile adoptStandaloneFile(TableSchema schema, LocalFile file) {
    return adoptFile(schema, file, false);
  }

  private StagedFile adoptFile(TableSchema schema, LocalFile file, boolean mayPack) {
    try {
      // Checked first for a clear error, and again on the bytes that are stored.
      file.verifyContent();
      AdoptedFile adopted = AdoptedFile.inspect(schema, file.path());
      FileLocation location = mayPack ? packOrUploadFile(file) : uploadFile(file);
      DataFile described =
          new DataFile(
                  location,
                  adopted.rowCount(),
                  schema.id(),
                  adopted.columnIds(),
                  List.of(),
                  adopted.bounds())
              .toBuilder().setNullCount(adopted.nullCount()).build();
      return new StagedFile(WideBounds.omitRareBounds(schema, described), adopted.keyHashes());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot stage " + file.path(), e);
    }
  }

  /**
   * Returns the content of the files in the pack, which the store has only after {@link #finish}.
   */
  public synchronized Map<FileLocation, byte[]> getPackedFiles() {
    return ImmutableMap.copyOf(packedFiles);
  }

  /** Samples the keys of a {@code file} that is being committed, unless its staging has. */
  public void sampleFile(DataFile file, TableSchema schema, Supplier<WriteLayout> layout) {
    if (!sampledFiles.contains(file.location())
        && !file.location().isImported()
        && file.schemaId() == schema.id()) {
      new KeySampler(schema, layout.get()).sampleFile(file);
    }
  }

  /** Returns the values of one column for the files that have few of them. */
  public Map<FileLocation, ColumnHashes> getLookupHashes() {
    return Map.copyOf(lookupHashes);
  }

  /**
   * Durably writes the pack. Once a data pack exists, recovery may commit its {@code changeSet}.
   */
  public void finish(ByteString changeSet) {
    byte[] content = sealPack(changeSet);
    if (!changeSet.isEmpty() || !getPackedFiles().isEmpty()) {
      store.putIfAbsent(pack.getObjectKey(), content);
    }
  }

  /** Like {@link #finish}, but returns the content of the pack for the caller to store. */
  public synchronized byte[] sealPack(ByteString changeSet) {
    checkState(!finished, "pack %s is already finished", pack.getObjectKey());
    finished = true;
    return pack.finish(changeSet);
  }

  private synchronized Optional<FileLocation> tryPackFile(byte[] content) {
    checkState(!finished, "pack %s is already finished", pack.getObjectKey());
    if (content.length > ParquetTail.MAX_WHOLE_FILE_BYTES
        || pack.getSize() + content.length > maxPackBytes
        || !packReservation.test((long) PACKED_COPY_COUNT * content.length)) {
      return Optional.empty();
    }
    FileLocation location = pack.addFile(content);
    packedFiles.put(location, content);
    return Optional.of(location);
  }

  private FileLocation addFile(byte[] content) {
    Optional<FileLocation> location = tryPackFile(content);
    return location.isPresent() ? location.get() : uploadContent(content);
  }

  FileLocation uploadContent(byte[] content) {
    ParquetTail.Sealed sealed = ParquetTail.seal(content, generateFileKey());
    CommitTimer.enterStage(CommitTimer.Stage.UPLOAD);
    store.putIfAbsent(sealed.location().objectKey(), sealed.content());
    CommitTimer.enterStage(CommitTimer.Stage.EXECUTE);
    retainUpload(sealed.location(), sealed.content());
    return sealed.location();
  }

  private synchronized void retainUpload(FileLocation location, byte[] content) {
    if (content.length <= DataPack.MAX_PUSHED_FILE_BYTES
        && retainedUploads.size() < MAX_RETAINED_UPLOAD_COUNT
        && packReservation.test(content.length)) {
      retainedUploads.put(location, content);
    }
  }

  /** Returns the content of the first few files that are not packed, but small enough to push. */
  public synchronized Map<FileLocation, byte[]> getRetainedUploads() {
    return ImmutableMap.copyOf(retainedUploads);
  }

  private FileLocation uploadFile(LocalFile file) throws IOException {
    FileLocation location = ParquetTail.seal(file, generateFileKey());
    store.putFileIfAbsent(location.objectKey(), file.path());
    // The upload read the file once more.
    new LocalFile(file.path(), location.checksum()).verifyContent();
    return location;
  }

  /** Stores {@code contents}, which need not be Parquet files, in a pack of their own. */
  public List<FileLocation> stageSeparatePack(List<byte[]> contents) {
    DataPack separatePack = new DataPack(generatePackKey());
    List<FileLocation> locations = contents.stream().map(separatePack::addFile).toList();
    store.putIfAbsent(separatePack.getObjectKey(), separatePack.finish(ByteString.EMPTY));
    return locations;
  }

  private synchronized String generatePackKey() {
    return prefix.generatePackKey(random);
  }

  private synchronized String generateFileKey() {
    return prefix.generateFileKey(random);
  }
}
