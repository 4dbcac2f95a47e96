package dev.lockstep.iceberg.importer;

import static dev.lockstep.iceberg.importer.SourceTypes.createRefusal;

import com.google.common.base.Throwables;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.query.ValueCodec;
import dev.lockstep.storage.ObjectNotFoundException;
import dev.lockstep.storage.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.types.Types;

/** The current snapshot of an Iceberg metadata file. */
final class SourceTable {
  private final TableMetadata metadata;
  private final FileIO io;
  private final Consumer<String> uriChecker;
  private final List<Column> columns;
  private final Map<Integer, Column> equalityColumnsById = new TreeMap<>();

  /** The data files of a partition share most of their delete files. */
  private final Interner<SourceFile.Delete> deletes = Interners.newStrongInterner();

  /** Reads only what {@code uriChecker} has accepted. */
  private record CheckedIo(ObjectStore store, Consumer<String> uriChecker) implements FileIO {
    @Override
    public InputFile newInputFile(String location) {
      String uri = SourceFile.toUri(location);
      uriChecker.accept(uri);
      try {
        return new InMemoryInputFile(location, store.getObject(uri));
      } catch (ObjectNotFoundException e) {
        throw new InvalidInputException(uri + ": the object does not exist", e);
      }
    }

    @Override
    public OutputFile newOutputFile(String location) {
      throw new UnsupportedOperationException("an import writes nothing to " + location);
    }

    @Override
    public void deleteFile(String location) {
      throw new UnsupportedOperationException("an import does not delete " + location);
    }
  }

  private SourceTable(String metadataUri, ObjectStore store, Consumer<String> uriChecker) {
    this.uriChecker = uriChecker;
    this.io = new CheckedIo(store, uriChecker);
    this.metadata = TableMetadataParser.read(io, metadataUri);
    this.columns = metadata.schema().columns().stream().map(SourceTypes::convertField).toList();
    var _ = TableSchema.create(columns, List.of(), List.of());
  }

  static SourceTable read(String metadataUri, ObjectStore store, Consumer<String> uriChecker) {
    if (!metadataUri.contains(".metadata.json")) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "'%s' is not an Iceberg metadata file; pass the URI that ends with .metadata.json"
              .formatted(metadataUri));
    }
    return translateFailure(metadataUri, () -> new SourceTable(metadataUri, store, uriChecker));
  }

  /** Iceberg's library reports malformed metadata with unchecked exceptions of many classes. */
  private static <T> T translateFailure(String uri, Supplier<T> reader) {
    try {
      return reader.get();
    } catch (RuntimeException e) {
      throw Throwables.getCausalChain(e).stream()
          .filter(LockstepException.class::isInstance)
          .map(LockstepException.class::cast)
          .findFirst()
          .orElseGet(
              () ->
                  new InvalidInputException(
                      "cannot read the Iceberg metadata of %s: %s".formatted(uri, e.getMessage()),
                      e));
    }
  }

  List<Column> getColumns() {
    return columns;
  }

  /**
   * Returns the columns that the equality deletes of {@link #listFiles} compare, dropped or not.
   */
  List<Column> getEqualityColumns() {
    return List.copyOf(equalityColumnsById.values());
  }

  /** Includes the dropped fields. */
  int getLastFieldId() {
    return metadata.lastColumnId();
  }

  String getUuid() {
    return Objects.requireNonNullElse(metadata.uuid(), metadata.location());
  }

  /** Returns the JSON that names the columns of files without field ids, or an empty string. */
  String getNameMapping() {
    return metadata.property(org.apache.iceberg.TableProperties.DEFAULT_NAME_MAPPING, "");
  }

  Optional<Long> findSnapshotId() {
    return Optional.ofNullable(metadata.currentSnapshot()).map(snapshot -> snapshot.snapshotId());
  }

  /** Returns whether the source keeps the files of {@code snapshotId} until the tag is dropped. */
  boolean hasTag(long snapshotId) {
    return metadata.refs().values().stream()
        .anyMatch(ref -> ref.isTag() && ref.snapshotId() == snapshotId);
  }

  /** Returns the oldest files first, and refuses any that could not be imported. */
  List<SourceFile> listFiles() {
    return translateFailure(metadata.metadataFileLocation(), this::planFiles);
  }

  private List<SourceFile> planFiles() {
    Map<String, Map.Entry<Long, SourceFile>> filesByLocation = new HashMap<>();
    BaseTable table = new BaseTable(new StaticTableOperations(metadata, io), "source", _ -> {});
    try (CloseableIterable<FileScanTask> tasks = table.newScan().planFiles()) {
      for (FileScanTask task : tasks) {
        SourceFile file = convertTask(task);
        long sequence = Objects.requireNonNullElse(task.file().dataSequenceNumber(), 0L);
        if (filesByLocation.put(file.location(), Map.entry(sequence, file)) != null) {
          throw createRefusal("the snapshot lists '%s' twice".formatted(file.location()));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return filesByLocation.values().stream()
        .sorted(
            Map.Entry.<Long, SourceFile>comparingByKey()
                .thenComparing(entry -> entry.getValue().location()))
        .map(Map.Entry::getValue)
        .toList();
  }

  private SourceFile convertTask(FileScanTask task) {
    checkFile(task.file(), FileFormat.PARQUET);
    List<SourceFile.Delete> taskDeletes =
        task.deletes().stream().map(this::convertDelete).map(deletes::intern).toList();
    if (!taskDeletes.isEmpty() && task.file().recordCount() > Integer.MAX_VALUE) {
      throw createRefusal("'%s' has deletes and 2^31 rows".formatted(task.file().location()));
    }
    return new SourceFile(
        task.file().location(),
        task.file().fileSizeInBytes(),
        task.file().recordCount(),
        ValueCodec.encodeValues(List.of(listConstants(task))).toByteArray(),
        taskDeletes);
  }

  private Map<Integer, Object> listConstants(FileScanTask task) {
    Map<Integer, Object> valuesById = new TreeMap<>();
    for (Types.NestedField field : metadata.schema().columns()) {
      if (field.initialDefault() != null) {
        valuesById.put(
            field.fieldId(), SourceTypes.convertValue(field.initialDefault(), field.type()));
      }
    }
    List<PartitionField> fields = task.spec().fields();
    for (int index = 0; index < fields.size(); index++) {
      int sourceId = fields.get(index).sourceId();
      Types.NestedField source = metadata.schema().asStruct().field(sourceId);
      if (source != null && fields.get(index).transform().isIdentity()) {
        Object value = task.partition().get(index, Object.class);
        valuesById.compute(
            sourceId,
            (_, _) -> value == null ? null : SourceTypes.convertValue(value, source.type()));
      }
    }
    return valuesById;
  }

  private SourceFile.Delete convertDelete(DeleteFile file) {
    boolean isVector = file.format() == FileFormat.PUFFIN;
    checkFile(file, isVector ? FileFormat.PUFFIN : FileFormat.PARQUET);
    boolean isEquality = file.content() == FileContent.EQUALITY_DELETES;
    List<Integer> fieldIds = isEquality ? List.copyOf(file.equalityFieldIds()) : List.of();
    fieldIds.forEach(id -> equalityColumnsById.computeIfAbsent(id, this::getEqualityColumn));
    if (isEquality && file.recordCount() > DeletedRows.MAX_KEY_COUNT) {
      throw new LockstepException(
          ErrorCode.LIMIT_EXCEEDED,
          "'%s' has %d equality deletes, above this node's limit of %d; run rewrite_data_files on the source"
              .formatted(file.location(), file.recordCount(), DeletedRows.MAX_KEY_COUNT));
    }
    SourceFile.DeleteKind kind =
        isEquality ? SourceFile.DeleteKind.EQUALITY : SourceFile.DeleteKind.POSITIONS;
    return new SourceFile.Delete(
        isVector ? SourceFile.DeleteKind.VECTOR : kind,
        file.location(),
        isVector ? file.contentOffset() : 0,
        isVector ? file.contentSizeInBytes() : file.fileSizeInBytes(),
        file.recordCount(),
        fieldIds);
  }

  /** The newest schema with the field has its widest type. */
  private Column getEqualityColumn(int fieldId) {
    return metadata.schemas().stream()
        .sorted(Comparator.comparingInt(Schema::schemaId).reversed())
        .flatMap(schema -> Stream.ofNullable(schema.asStruct().field(fieldId)))
        .findFirst()
        .map(field -> SourceTypes.convertField(field))
        .map(column -> new Column(fieldId, column.getPhysicalName(), column.type(), true))
        .orElseThrow(
            () -> createRefusal("an equality delete compares the nested field id=" + fieldId));
  }

  private void checkFile(ContentFile<?> file, FileFormat expectedFormat) {
    if (file.format() != expectedFormat) {
      throw createRefusal("'%s' has the format %s".formatted(file.location(), file.format()));
    }
    if (file.keyMetadata() != null) {
      throw createRefusal("'%s' is encrypted".formatted(file.location()));
    }
    uriChecker.accept(SourceFile.toUri(file.location()));
  }
}
