package dev.lockstep.input.parquet;

import com.google.common.collect.ImmutableMap;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.input.reader.ImpliedColumn;
import dev.lockstep.input.reader.InputFile;
import dev.lockstep.input.reader.PandasIndex;
import dev.lockstep.parquet.metadata.ParquetFooter;
import dev.lockstep.staging.ColumnMatcher;
import java.util.List;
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
    return new ParquetMapping(
        matcher.getColumns(ImpliedColumn.appendNames(names, implied)), implied);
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
