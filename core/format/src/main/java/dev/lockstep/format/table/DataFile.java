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
 */
public record DataFile(
    FileLocation location,
    long rowCount,
    int schemaId,
    List<Integer> columnIds,
    List<String> importedNames,
    Bounds bounds) {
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
            .addAllBounds(bounds.toProto());
    FileLocation.Tail tail = location.tail();
    if (tail != null) {
      proto.setTailLength(tail.length()).setTailChecksum(tail.checksum());
    }
    return proto.build();
  }

  static DataFile fromProto(TableProtos.DataFile proto) {
    FileLocation.Tail tail =
        proto.getTailLength() == 0
            ? null
            : new FileLocation.Tail(proto.getTailLength(), proto.getTailChecksum());
    return new DataFile(
        new FileLocation(
            proto.getObjectKey(), proto.getOffset(), proto.getLength(), proto.getChecksum(), tail),
        proto.getRowCount(),
        proto.getSchemaId(),
        proto.getColumnIdsList(),
        proto.getImportedNamesList(),
        Bounds.fromProto(proto.getBoundsList()));
  }
}
