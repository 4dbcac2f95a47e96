package dev.lockstep.input.json;

import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.input.InputOptions;
import dev.lockstep.input.value.NestedConverter;
import dev.lockstep.input.value.ValueConverter;
import dev.lockstep.parquet.write.ColumnBuffer;
import dev.lockstep.parquet.write.ColumnReader;
import dev.lockstep.staging.ColumnMatcher;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Converts pages of JSON rows to all columns of a table. Only the options for times apply. */
final class JsonColumnReader implements ColumnReader {
  interface Pages extends Closeable {
    @Nullable JsonPage readPage() throws IOException;

    @Override
    default void close() throws IOException {}
  }

  private final List<Column> columns;
  private final Pages pages;
  private final ColumnMatcher matcher;
  private final ValueConverter converter;
  private final Map<Integer, NestedConverter> nestedConverters;
  private List<String> matchedNames = List.of();
  private int[] columnIndexes = {};
  private @Nullable JsonPage page;
  private int runIndex;

  /** The rows of the current run that earlier buffers have taken. */
  private int copiedRowCount;

  JsonColumnReader(TableSchema schema, Pages pages, InputOptions options) {
    this.columns = schema.columns();
    this.pages = pages;
    this.matcher = new ColumnMatcher(schema);
    this.converter = new ValueConverter(schema, options);
    this.nestedConverters = NestedConverter.createAll(schema, converter);
  }

  @Override
  public List<Column> getColumns() {
    return columns;
  }

  @Override
  public void fillBuffers(List<ColumnBuffer> buffers) throws IOException {
    int rowCount = 0;
    int maxRowCount = buffers.getFirst().getMaxRowCount();
    boolean isFull = false;
    for (JsonPage source = seekRun(); source != null && !isFull; source = seekRun()) {
      JsonPage.Run run = source.getRuns().get(runIndex);
      if (!run.getNames().equals(matchedNames)) {
        columnIndexes = matcher.matchColumns(run.getNames());
        matchedNames = run.getNames();
      }
      int count = Math.min(run.getRowCount() - copiedRowCount, maxRowCount - rowCount);
      JsonPage.Run rows = run.sliceRows(copiedRowCount, count);
      for (int fieldIndex = 0; fieldIndex < columnIndexes.length; fieldIndex++) {
        if (columnIndexes[fieldIndex] != ColumnMatcher.IGNORED) {
          int index = columnIndexes[fieldIndex];
          NestedConverter nested = nestedConverters.isEmpty() ? null : nestedConverters.get(index);
          int endIndex = index + (nested == null ? 1 : nested.getLeafCount());
          for (int leaf = index; leaf < endIndex; leaf++) {
            buffers.get(leaf).padWithNulls(rowCount);
          }
          if (nested == null) {
            source.copyField(rows, fieldIndex, converter, buffers.get(index));
          } else {
            source.copyNestedField(rows, fieldIndex, nested, buffers.subList(index, endIndex));
          }
          for (int leaf = index; leaf < endIndex; leaf++) {
            isFull |= buffers.get(leaf).getWritableRowCount() == 0;
          }
        }
      }
      rowCount += count;
      isFull |= rowCount == maxRowCount;
      copiedRowCount += count;
      if (copiedRowCount == run.getRowCount()) {
        copiedRowCount = 0;
        runIndex++;
      }
    }
    for (ColumnBuffer buffer : buffers) {
      buffer.padWithNulls(rowCount);
    }
  }

  /** Returns the page with the next rows, or null at the end. */
  private @Nullable JsonPage seekRun() throws IOException {
    while (page == null || runIndex == page.getRuns().size()) {
      page = pages.readPage();
      runIndex = 0;
      if (page == null) {
        break;
      }
    }
    return page;
  }

  @Override
  public void close() throws IOException {
    pages.close();
  }
}
