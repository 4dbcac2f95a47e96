package dev.lockstep.staging;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.Checksums;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.ParquetColumn;
import dev.lockstep.parquet.ParquetFooter;
import dev.lockstep.storage.ObjectNotFoundException;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSuffix;
import dev.lockstep.storage.StoreLocation;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;

/** Describes existing Parquet files from their footers, so that a table can reference them. */
public final class ImportedFiles {
  /** Enough for most footers, so that a file costs one GET. */
  private static final int SUFFIX_BYTES = 64 << 10;

  private ImportedFiles() {}

  /**
   * Reads the footer of the object at {@code uri} and matches its columns to {@code schema} by
   * name.
   *
   * @throws InvalidInputException unless the footer proves that every row is valid for the table
   */
  public static DataFile describeFile(ObjectStore store, String uri, TableSchema schema) {
    checkImportable(store.getLocation(), uri, schema);
    String key = store.getLocation().toAbsoluteKey(uri);
    try {
      ObjectSuffix suffix = store.getSuffix(key, SUFFIX_BYTES);
      int tailLength = ParquetFooter.getTailLength(suffix.bytes(), suffix.objectSize());
      int suffixLength = suffix.bytes().length;
      byte[] tail =
          tailLength <= suffixLength
              ? Arrays.copyOfRange(suffix.bytes(), suffixLength - tailLength, suffixLength)
              : store.getRange(key, suffix.objectSize() - tailLength, tailLength);
      ParquetFooter footer = ParquetFooter.parse(tail, suffix.objectSize());
      Map<Column, ParquetColumn> columns = matchColumns(footer, schema);
      return new DataFile(
          new FileLocation(
              key,
              0,
              suffix.objectSize(),
              0,
              new FileLocation.Tail(tailLength, Checksums.compute(tail))),
          footer.getRowCount(),
          schema.id(),
          columns.keySet().stream().map(Column::id).toList(),
          columns.values().stream().map(ParquetColumn::getName).toList(),
          footer.computeBounds(columns));
    } catch (ObjectNotFoundException e) {
      throw new InvalidInputException(uri + ": the object does not exist", e);
    } catch (InvalidInputException e) {
      throw e.withPosition(uri);
    }
  }

  private static void checkImportable(StoreLocation warehouse, String uri, TableSchema schema) {
    String problem;
    if (!StoreLocation.isAbsolute(uri)) {
      problem = "it is not of the form s3://bucket/key";
    } else if (warehouse.containsKey(uri)) {
      problem = "it lies inside the warehouse, whose objects cleanup may delete";
    } else if (schema.hasPrimaryKey()) {
      problem = "a footer cannot prove that primary keys are unique; upsert the file instead";
    } else {
      return;
    }
    throw new LockstepException(
        ErrorCode.INVALID_REQUEST, "cannot import '%s': %s".formatted(uri, problem));
  }

  private static Map<Column, ParquetColumn> matchColumns(ParquetFooter footer, TableSchema schema) {
    int[] indexes = new ColumnMatcher(schema).matchColumns(footer.getColumnNames());
    Map<Column, ParquetColumn> columns = new LinkedHashMap<>();
    for (int i = 0; i < indexes.length; i++) {
      Column column = schema.columns().get(indexes[i]);
      ParquetColumn fileColumn = footer.getColumns().get(i);
      if (!fileColumn.canCastTo(column.type())) {
        throw new InvalidInputException(
            "column %s does not convert to %s without loss; load the file instead of importing it"
                .formatted(fileColumn, column.type()));
      }
      columns.put(column, fileColumn);
    }
    for (Column column : schema.columns()) {
      ParquetColumn fileColumn = columns.get(column);
      if (!column.nullable()
          && (fileColumn == null || footer.computeBounds(fileColumn, column.type()).hasNulls())) {
        throw new InvalidInputException(
            "column '%s' is NOT NULL, but the file lacks it or its statistics do not rule out NULL"
                .formatted(column.name()));
      }
    }
    return columns;
  }
}
