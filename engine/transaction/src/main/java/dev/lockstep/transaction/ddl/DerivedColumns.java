package dev.lockstep.transaction.ddl;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.sql.ResultColumn;
import dev.lockstep.sql.TypeTree;
import dev.lockstep.transaction.sql.DdlStatement.ColumnDefinition;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Derives the columns of CREATE TABLE AS from the result of its query. */
final class DerivedColumns {
  private DerivedColumns() {}

  static List<ColumnDefinition> defineColumns(
      TableName table,
      List<ResultColumn> resultColumns,
      List<String> names,
      List<Integer> maxLengths) {
    if (names.size() > resultColumns.size()) {
      throw new LockstepException(
          ErrorCode.INVALID_SQL,
          "table %s: %d column names were given, but the query has %d columns"
              .formatted(table, names.size(), resultColumns.size()));
    }
    return IntStream.range(0, resultColumns.size())
        .mapToObj(
            i -> {
              ResultColumn column = resultColumns.get(i);
              return new ColumnDefinition(
                  i < names.size() ? names.get(i) : column.name(),
                  chooseType(table, column),
                  true,
                  i < maxLengths.size() ? maxLengths.get(i) : 0);
            })
        .toList();
  }

  private static ColumnType chooseType(TableName table, ResultColumn column) {
    try {
      return TypeTree.parse(column.type())
          .toColumnType(name -> chooseScalarType(table, new ResultColumn(column.name(), name)));
    } catch (IllegalArgumentException e) {
      throw new LockstepException(
          ErrorCode.INVALID_SQL,
          "table %s: column '%s': %s".formatted(table, column.name(), e.getMessage()),
          e);
    }
  }

  /** An integer sum is a HUGEINT. It becomes a BIGINT, and a value that does not fit fails. */
  private static ColumnType chooseScalarType(TableName table, ResultColumn column) {
    Optional<ColumnType> type = column.findColumnType();
    if (type.isPresent()) {
      return type.get();
    }
    return ColumnType.of(
        switch (column.type()) {
          case "TINYINT", "UTINYINT" -> TypeKind.SMALLINT;
          case "USMALLINT", "\"NULL\"" -> TypeKind.INTEGER;
          case "UINTEGER", "UBIGINT", "HUGEINT", "UHUGEINT" -> TypeKind.BIGINT;
          case "TIMESTAMP_S", "TIMESTAMP_MS" -> TypeKind.TIMESTAMP;
          default ->
              throw new LockstepException(
                  ErrorCode.INVALID_SQL,
                  "table %s: column '%s' has type %s, which tables cannot store; cast it"
                      .formatted(table, column.name(), column.type()));
        });
  }
}
