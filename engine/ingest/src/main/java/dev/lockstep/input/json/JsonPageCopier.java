package dev.lockstep.input.json;

import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.input.InputOptions;
import dev.lockstep.input.value.ValueConverter;
import dev.lockstep.parquet.ColumnBuffer;
import dev.lockstep.staging.ColumnMatcher;
import java.util.List;

/** Converts pages of JSON rows to the columns of a table, with the default options. */
final class JsonPageCopier {
  private final ColumnMatcher matcher;
  private final ValueConverter converter;
  private List<String> matchedNames = List.of();
  private int[] columnIndexes = {};

  JsonPageCopier(TableSchema schema) {
    this.matcher = new ColumnMatcher(schema);
    this.converter = new ValueConverter(schema, InputOptions.DEFAULT);
  }

  /** Adds the rows of {@code page} to {@code buffers}, which are in schema order. */
  void copyPage(JsonPage page, List<ColumnBuffer> buffers) {
    int rowIndex = buffers.getFirst().getRowCount();
    for (JsonPage.Run run : page.getRuns()) {
      if (!run.getNames().equals(matchedNames)) {
        columnIndexes = matcher.matchColumns(run.getNames());
        matchedNames = run.getNames();
      }
      for (int fieldIndex = 0; fieldIndex < columnIndexes.length; fieldIndex++) {
        if (columnIndexes[fieldIndex] != ColumnMatcher.IGNORED) {
          ColumnBuffer buffer = buffers.get(columnIndexes[fieldIndex]);
          buffer.padWithNulls(rowIndex);
          page.copyField(run, fieldIndex, converter, buffer);
        }
      }
      rowIndex += run.getRowCount();
    }
    for (ColumnBuffer buffer : buffers) {
      buffer.padWithNulls(rowIndex);
    }
  }
}
