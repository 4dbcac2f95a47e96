package dev.lockstep.input.json;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hasher;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.input.InputOptions;
import dev.lockstep.input.MemoryRows;
import dev.lockstep.input.reader.NamedRow;
import dev.lockstep.input.reader.RowFingerprint;
import dev.lockstep.input.value.ValueConverter;
import dev.lockstep.parquet.ColumnBuffer;
import dev.lockstep.staging.ColumnBatch;
import dev.lockstep.staging.ColumnMatcher;
import dev.lockstep.staging.RowReader;
import dev.lockstep.staging.RowSource;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The JSON rows of one operation, held in memory until the schema of their table is known. */
public final class JsonBatch implements RowSource {

  private static final int INITIAL_CAPACITY = 128;

  // Many small pages, because one growing array would be copied again and again.
  private static final int PAGE_VALUE_COUNT = 1_024;
  private static final int PAGE_TEXT_BYTES = 64 << 10;

  private final List<JsonPage> pages = new ArrayList<>();
  private int rowCount;

  public JsonBatch() {
    pages.add(new JsonPage(INITIAL_CAPACITY, INITIAL_CAPACITY));
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Adds the object that starts at the current token of {@code parser}. */
  public void addRow(JsonRowParser parser) throws IOException {
    JsonPage page = pages.getLast();
    List<String> names = parser.parseFields(page::addValue);
    page.getNamesByRow().add(names);
    rowCount++;
    int textSize = page.getTextSize();
    if (page.getValueCount() + names.size() > PAGE_VALUE_COUNT || textSize >= PAGE_TEXT_BYTES) {
      pages.add(new JsonPage(PAGE_VALUE_COUNT, Math.min(PAGE_TEXT_BYTES, textSize + textSize / 8)));
    }
  }

  @Override
  public RowReader openReader(TableSchema schema) {
    return new MemoryRows(Iterables.concat(Iterables.transform(pages, JsonBatch::listRows)))
        .openReader(schema);
  }

  private static List<NamedRow> listRows(JsonPage page) {
    List<NamedRow> rows = new ArrayList<>();
    int valueIndex = 0;
    for (List<String> names : page.getNamesByRow()) {
      @Nullable Object[] values = new Object[names.size()];
      for (int i = 0; i < values.length; i++) {
        values[i] = page.getValue(valueIndex++);
      }
      rows.add(new NamedRow(names, values));
    }
    return rows;
  }

  @Override
  public Optional<ColumnBatch> readBatch(TableSchema schema) {
    Optional<ColumnBatch> batch = ColumnBatch.allocate(schema, rowCount);
    batch.ifPresent(target -> copyValues(schema, target.getBuffers()));
    return batch;
  }

  private void copyValues(TableSchema schema, List<ColumnBuffer> buffers) {
    ColumnMatcher matcher = new ColumnMatcher(schema);
    ValueConverter converter = new ValueConverter(schema, InputOptions.DEFAULT);
    List<String> matchedNames = List.of();
    int[] columnIndexes = {};
    int rowIndex = 0;
    for (JsonPage page : pages) {
      int valueIndex = 0;
      for (List<String> names : page.getNamesByRow()) {
        if (!names.equals(matchedNames)) {
          columnIndexes = matcher.matchColumns(names);
          matchedNames = names;
        }
        for (int columnIndex : columnIndexes) {
          if (columnIndex != ColumnMatcher.IGNORED) {
            ColumnBuffer buffer = buffers.get(columnIndex);
            buffer.padWithNulls(rowIndex);
            page.copyValue(valueIndex, converter, buffer);
          }
          valueIndex++;
        }
        rowIndex++;
      }
    }
  }

  @Override
  public boolean mayIgnoreColumns() {
    return false;
  }

  @Override
  public void updateFingerprint(Hasher hasher) {
    RowFingerprint fingerprint = new RowFingerprint(hasher);
    for (JsonPage page : pages) {
      int valueIndex = 0;
      for (List<String> names : page.getNamesByRow()) {
        fingerprint.addRow(names, page, valueIndex);
        valueIndex += names.size();
      }
    }
    fingerprint.finish();
  }
}
