package dev.lockstep.input.parquet;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.LeafColumns;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.input.reader.ImpliedColumn;
import dev.lockstep.input.reader.InputFile;
import dev.lockstep.input.reader.PandasIndex;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.metadata.ParquetColumn;
import dev.lockstep.parquet.metadata.ParquetFooter;
import dev.lockstep.staging.ColumnMatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The table columns that a Parquet file supplies.
 *
 * @param columns each under the index of its source; {@code impliedColumns} follow the stored
 *     columns
 */
record ParquetMapping(ImmutableMap<Integer, Column> columns, List<ImpliedColumn> impliedColumns) {
  static ParquetMapping create(InputFile file, ParquetFooter footer, TableSchema schema) {
    return create(file, footer, new ColumnMatcher(schema));
  }

  static ParquetMapping create(InputFile file, ParquetFooter footer, ColumnMatcher matcher) {
    checkNoDurations(footer, matcher);
    List<String> names = footer.getColumnNames();
    List<ImpliedColumn> implied =
        ImpliedColumn.selectOmitted(listImpliedColumns(file, footer), names, matcher);
    ImmutableMap<Integer, Column> columns =
        matcher.getColumns(ImpliedColumn.appendNames(names, implied));
    boolean isNested =
        footer.hasNestedColumns() || columns.values().stream().anyMatch(Column::isNested);
    return new ParquetMapping(
        isNested ? mapLeaves(footer, columns, matcher.skipsUnknown()) : columns, implied);
  }

  /**
   * Maps the leaf columns of the file, given the declared column of each top-level field.
   *
   * @throws InvalidInputException if the values must be read row by row
   */
  private static ImmutableMap<Integer, Column> mapLeaves(
      ParquetFooter footer, Map<Integer, Column> declared, boolean skipsUnknown) {
    int fieldCount = footer.getColumnNames().size();
    List<Column> leaves = new ArrayList<>();
    declared.forEach(
        (index, column) ->
            leaves.addAll(index < fieldCount ? LeafColumns.listLeaves(column) : List.of()));
    ImmutableMap.Builder<Integer, Column> columns = ImmutableMap.builder();
    int leafCount = footer.getColumns().size();
    for (int index = 0; index < leafCount; index++) {
      ParquetColumn source = footer.getColumns().get(index);
      List<Column> matches =
          leaves.stream()
              .filter(leaf -> Ascii.equalsIgnoreCase(leaf.name(), source.getName()))
              .toList();
      if (matches.isEmpty() && skipsUnknown) {
        continue;
      }
      checkByColumn(matches.size() == 1 && source.canBeReadAs(matches.getFirst()));
      leaves.remove(matches.getFirst());
      columns.put(index, matches.getFirst());
    }
    declared.forEach(
        (index, column) -> {
          if (index >= fieldCount) {
            checkByColumn(!column.isNested());
            columns.put(leafCount + index - fieldCount, column);
          }
        });
    return columns.buildOrThrow();
  }

  private static void checkByColumn(boolean condition) {
    if (!condition) {
      throw new InvalidInputException("a nested field needs a conversion");
    }
  }

  /**
   * Parquet stores a duration as a plain integer, whose unit differs between writers. It also omits
   * the extension type of a number.
   */
  static void checkNoDurations(ParquetFooter footer, ColumnMatcher matcher) {
    List<String> names = footer.getColumnNames();
    // FlatBuffers fields can share their children, so the Parquet schema must bound their number.
    AtomicInteger remainingFieldCount = new AtomicInteger(2 * footer.getSchemaElementCount());
    List<RecordedType> types;
    try {
      types =
          RecordedArrowSchema.listFields(footer)
              .limit(names.size())
              .map(field -> RecordedType.fromField(field, /* depth= */ 1, remainingFieldCount))
              .toList();
    } catch (RuntimeException _) {
      return; // A malformed schema records no unit.
    }
    for (int index = 0; index < types.size(); index++) {
      types.get(index).checkLoadedFields(List.of(names.get(index)), matcher);
    }
  }

  static List<ImpliedColumn> listImpliedColumns(InputFile file, ParquetFooter footer) {
    return file.listImpliedColumns(
        footer
            .findProperty(PandasIndex.METADATA_KEY)
            .flatMap(PandasIndex::parse)
            .map(index -> index.toColumn(footer::getRowCount)));
  }
}
