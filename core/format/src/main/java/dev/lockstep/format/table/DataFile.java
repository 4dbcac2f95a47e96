package dev.lockstep.format.table;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.format.Messages;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.proto.TableProtos;
import dev.lockstep.format.schema.Column;
import java.util.List;
import java.util.Optional;

/**
 * A Parquet file and what is known about its rows.
 *
 * @param schemaId the schema under which the file was written, which fixes its column types
 * @param columnIds the columns that the file holds; every other column reads as NULL
 * @param importedNames for an imported file, its own name for each of {@code columnIds}; else empty
 * @param sourceUri for a file that an import converted, the URI of the original; else empty
 */
public record DataFile(
    FileLocation location,
    long rowCount,
    int schemaId,
    List<Integer> columnIds,
    List<String> importedNames,
    Bounds bounds,
    String sourceUri) {
  public DataFile {
    columnIds = List.copyOf(columnIds);
    importedNames = List.copyOf(importedNames);
    checkArgument(rowCount >= 0, "rowCount=%s is negative", rowCount);
    checkArgument(
        importedNames.isEmpty() || importedNames.size() == columnIds.size(),
        "importedNames=%s does not match columnIds=%s",
        importedNames,
        columnIds);
  }

  public DataFile(
      FileLocation location,
      long rowCount,
      int schemaId,
      List<Integer> columnIds,
      List<String> importedNames,
      Bounds bounds) {
    this(location, rowCount, schemaId, columnIds, importedNames, bounds, "");
  }

  public DataFile withSourceUri(String uri) {
    return new DataFile(location, rowCount, schemaId, columnIds, importedNames, bounds, uri);
  }

  /** Returns the URI from which the rows were imported, whether in place or by conversion. */
  public Optional<String> findImportUri() {
    return location.isImported()
        ? Optional.of(location.objectKey())
        : Optional.of(sourceUri).filter(uri -> !uri.isEmpty());
  }

  /** Returns the name of a column inside the file, or empty if the file lacks the column. */
  public Optional<String> findColumnName(int columnId) {
    int index = columnIds.indexOf(columnId);
    if (index < 0) {
      return Optional.empty();
    }
    return Optional.of(
        importedNames.isEmpty() ? Column.getPhysicalName(columnId) : importedNames.get(index));
  }

  public byte[] toBytes() {
    return toProto().toByteArray();
  }

  public static DataFile fromBytes(byte[] bytes) {
    DataFile file = fromProto(Messages.parse(TableProtos.DataFile.parser(), bytes));
    // The bytes may be a client's, whose malformed bounds must not reach a manifest.
    var _ = file.bounds.columns();
    return file;
  }

  TableProtos.DataFile toProto() {
    var proto =
        TableProtos.DataFile.newBuilder()
            .setObjectKey(location.objectKey())
            .setOffset(location.offset())
            .setLength(location.length())
            .setChecksum(location.checksum())
            .setRowCount(rowCount)
            .setSchemaId(schemaId)
            .addAllColumnIds(columnIds)
            .addAllImportedNames(importedNames)
            .setSourceUri(sourceUri)
            .addAllBounds(bounds.toProto());
    FileLocation.Tail tail = location.tail();
    if (tail != null) {
      proto
          .setTailLength(tail.length())
          .setTailChecksum(tail.checksum())
          .setBlockChecksums(tail.blockChecksums());
    }
    return proto.build();
  }

  static DataFile fromProto(TableProtos.DataFile proto) {
    FileLocation.Tail tail =
        proto.getTailLength() == 0
            ? null
            : new FileLocation.Tail(
                proto.getTailLength(), proto.getTailChecksum(), proto.getBlockChecksums());
    return new DataFile(
        new FileLocation(
            proto.getObjectKey(), proto.getOffset(), proto.getLength(), proto.getChecksum(), tail),
        proto.getRowCount(),
        proto.getSchemaId(),
        proto.getColumnIdsList(),
        proto.getImportedNamesList(),
        Bounds.fromProto(proto.getBoundsList()),
        proto.getSourceUri());
  }
}
