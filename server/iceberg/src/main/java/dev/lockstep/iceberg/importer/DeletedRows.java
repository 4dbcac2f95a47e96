package dev.lockstep.iceberg.importer;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.UncheckedExecutionException;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.input.parquet.ParquetImporter;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.storage.ObjectNotFoundException;
import dev.lockstep.storage.ObjectStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.deletes.PositionDeleteIndex;
import org.jspecify.annotations.Nullable;

/** Applies delete files to the data files of one batch. Thread-safe. */
final class DeletedRows {
  /** Of one file of equality deletes, and of those that are cached. A key takes about 128 bytes. */
  static final long MAX_KEY_COUNT = Runtime.getRuntime().maxMemory() / 16 / 128;

  private static final List<Column> POSITION_COLUMNS =
      List.of(
          SourceTypes.convertField(MetadataColumns.DELETE_FILE_PATH),
          SourceTypes.convertField(MetadataColumns.DELETE_FILE_POS));

  private final ObjectStore store;
  private final ParquetImporter importer;
  private final ImportBatch batch;
  private final Map<String, SourceFile> filesByLocation;
  private final LoadingCache<SourceFile.Delete, Map<String, BitSet>> positions =
      CacheBuilder.newBuilder().build(CacheLoader.from(this::readPositions));
  private final LoadingCache<SourceFile.Delete, Set<List<@Nullable Object>>> keys =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_KEY_COUNT)
          .weigher((SourceFile.Delete _, Set<List<@Nullable Object>> set) -> set.size())
          .build(CacheLoader.from(this::readKeys));

  DeletedRows(ObjectStore store, ParquetImporter importer, ImportBatch batch) {
    this.store = store;
    this.importer = importer;
    this.batch = batch;
    this.filesByLocation = Maps.uniqueIndex(batch.files(), SourceFile::location);
  }

  /**
   * Returns the positions of the rows that the deletes of {@code file} remove from {@code copy}.
   */
  BitSet findPositions(SourceFile file, MappedFile copy) {
    BitSet deleted = new BitSet();
    List<SourceFile.Delete> pendingKeyFiles = new ArrayList<>();
    for (SourceFile.Delete delete : file.deletes()) {
      switch (delete.kind()) {
        case POSITIONS ->
            deleted.or(getLoaded(positions, delete).getOrDefault(file.location(), new BitSet()));
        case VECTOR -> readVector(delete, file).forEach(row -> addPosition(deleted, file, row));
        case EQUALITY -> pendingKeyFiles.add(delete);
      }
    }
    // Each pass over the rows takes as many delete files of equal columns as fit into memory.
    while (!pendingKeyFiles.isEmpty()) {
      List<Integer> fieldIds = pendingKeyFiles.getLast().fieldIds();
      Set<List<@Nullable Object>> deletedKeys = new HashSet<>();
      while (!pendingKeyFiles.isEmpty()
          && pendingKeyFiles.getLast().fieldIds().equals(fieldIds)
          && deletedKeys.size() < MAX_KEY_COUNT / ImportWorker.MAX_CONCURRENT_FILES) {
        deletedKeys.addAll(getLoaded(keys, pendingKeyFiles.removeLast()));
      }
      AtomicInteger position = new AtomicInteger();
      copy.readRows(
          listKeyColumns(fieldIds),
          row -> {
            if (deletedKeys.contains(toKey(row))) {
              deleted.set(position.get());
            }
            position.incrementAndGet();
          });
    }
    return deleted;
  }

  private static <V> V getLoaded(LoadingCache<SourceFile.Delete, V> cache, SourceFile.Delete key) {
    try {
      return cache.getUnchecked(key);
    } catch (UncheckedExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private static void addPosition(BitSet deleted, SourceFile file, long position) {
    if (position >= 0 && position < file.rowCount()) {
      deleted.set((int) position);
    }
  }

  private Map<String, BitSet> readPositions(SourceFile.Delete delete) {
    Map<String, BitSet> positionsByLocation = new HashMap<>();
    readDeleteFile(
        delete,
        POSITION_COLUMNS,
        row -> {
          SourceFile file = filesByLocation.get((String) requireNonNull(row[0]));
          if (file != null) {
            BitSet deleted =
                positionsByLocation.computeIfAbsent(file.location(), _ -> new BitSet());
            addPosition(deleted, file, (Long) requireNonNull(row[1]));
          }
        });
    return positionsByLocation;
  }

  private Set<List<@Nullable Object>> readKeys(SourceFile.Delete delete) {
    Set<List<@Nullable Object>> deletedKeys = new HashSet<>();
    readDeleteFile(delete, listKeyColumns(delete.fieldIds()), row -> deletedKeys.add(toKey(row)));
    return deletedKeys;
  }

  private List<Column> listKeyColumns(List<Integer> fieldIds) {
    TableSchema keySchema = batch.decodeEqualitySchema();
    return fieldIds.stream().map(keySchema::getColumn).toList();
  }

  private static List<@Nullable Object> toKey(@Nullable Object[] row) {
    List<@Nullable Object> key = new ArrayList<>(row.length);
    for (Object value : row) {
      key.add(value instanceof byte[] bytes ? ByteBuffer.wrap(bytes) : value);
    }
    return key;
  }

  private void readDeleteFile(
      SourceFile.Delete delete, List<Column> columns, Consumer<@Nullable Object[]> consumer) {
    String uri = SourceFile.toUri(delete.location());
    var _ =
        importer.readCopy(
            uri,
            delete.length(),
            path -> {
              MappedFile copy = new MappedFile(path, uri, batch.nameMapping(), Map.of());
              if (!copy.hasColumns(delete.fieldIds())) {
                throw new InvalidInputException("it lacks a field of " + delete.fieldIds());
              }
              copy.readRows(columns, consumer);
              return true;
            });
  }

  private PositionDeleteIndex readVector(SourceFile.Delete delete, SourceFile file) {
    String uri = SourceFile.toUri(delete.location());
    try {
      return PositionDeleteIndex.deserialize(
          store.getRange(uri, delete.offset(), Math.toIntExact(delete.length())),
          FileMetadata.deleteFileBuilder(PartitionSpec.unpartitioned())
              .ofPositionDeletes()
              .withFormat(FileFormat.PUFFIN)
              .withPath(delete.location())
              .withFileSizeInBytes(delete.offset() + delete.length())
              .withRecordCount(delete.rowCount())
              .withReferencedDataFile(file.location())
              .withContentOffset(delete.offset())
              .withContentSizeInBytes(delete.length())
              .build());
    } catch (IllegalArgumentException | ObjectNotFoundException e) {
      throw new InvalidInputException(
          "cannot read the deletion vector in %s: %s".formatted(uri, e.getMessage()), e);
    }
  }
}
