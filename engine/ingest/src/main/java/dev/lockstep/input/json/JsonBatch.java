package dev.lockstep.input.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hasher;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.input.InputOptions;
import dev.lockstep.input.MemoryRows;
import dev.lockstep.input.TimeOptions;
import dev.lockstep.input.reader.NamedRow;
import dev.lockstep.input.reader.RowFingerprint;
import dev.lockstep.parquet.write.ColumnReader;
import dev.lockstep.staging.ColumnBatch;
import dev.lockstep.staging.RowReader;
import dev.lockstep.staging.RowSource;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The JSON rows of one operation, held in memory until the schema of their table is known. */
public final class JsonBatch implements RowSource {
  private final List<JsonPage> pages;
  private final InputOptions options;
  private int rowCount;

  public JsonBatch() {
    this(new ArrayList<>(), InputOptions.DEFAULT, 0);
  }

  private JsonBatch(List<JsonPage> pages, InputOptions options, int rowCount) {
    this.pages = pages;
    this.options = options;
    this.rowCount = rowCount;
  }

  /** Returns the same rows, whose local times and epoch numbers are read with {@code times}. */
  public JsonBatch withTimes(TimeOptions times) {
    return new JsonBatch(pages, InputOptions.fromTimes(times), rowCount);
  }

  static JsonBatch readPages(JsonColumnReader.Pages source) throws IOException {
    JsonBatch batch = new JsonBatch();
    for (JsonPage page = source.readPage(); page != null; page = source.readPage()) {
      batch.pages.add(page);
      page.getRuns().forEach(run -> batch.rowCount += run.getRowCount());
    }
    return batch;
  }

  public int getRowCount() {
    return rowCount;
  }

  /**
   * Adds the object that starts at the current token of {@code parser}, and perhaps the next ones.
   */
  public void addRows(JsonRowParser parser) throws IOException {
    parser.parseRow(getWritablePage());
    do {
      rowCount++;
    } while (parser.tryScanRow(getWritablePage()));
  }

  private JsonPage getWritablePage() {
    if (pages.isEmpty()) {
      pages.add(new JsonPage());
    } else if (pages.getLast().isFull()) {
      pages.add(pages.getLast().createSuccessor());
    }
    return pages.getLast();
  }

  @Override
  public RowReader openReader(TableSchema schema) {
    return new MemoryRows(
            Iterables.concat(Iterables.transform(pages, JsonBatch::listRows)), options)
        .openReader(schema);
  }

  private static List<NamedRow> listRows(JsonPage page) {
    List<NamedRow> rows = new ArrayList<>();
    for (JsonPage.Run run : page.getRuns()) {
      for (int rowIndex = 0; rowIndex < run.getRowCount(); rowIndex++) {
        @Nullable Object[] values = new Object[run.getNames().size()];
        for (int i = 0; i < values.length; i++) {
          values[i] = page.getValue(run.getValueIndex(rowIndex, i));
        }
        rows.add(new NamedRow(run.getNames(), values));
      }
    }
    return rows;
  }

  @Override
  public Optional<ColumnBatch> readBatch(TableSchema schema) throws IOException {
    Optional<ColumnBatch> batch = ColumnBatch.allocate(schema, rowCount);
    if (batch.isPresent()) {
      createColumnReader(schema).fillBuffers(batch.get().getBuffers());
    }
    return batch;
  }

  @Override
  public Optional<ColumnReader> openColumnReader(TableSchema schema) {
    return rowCount > ColumnBatch.getMaxRowCount(schema)
        ? Optional.of(createColumnReader(schema))
        : Optional.empty();
  }

  private ColumnReader createColumnReader(TableSchema schema) {
    Iterator<JsonPage> remaining = pages.iterator();
    return new JsonColumnReader(
        schema, () -> remaining.hasNext() ? remaining.next() : null, options);
  }

  @Override
  public boolean mayIgnoreColumns() {
    return false;
  }

  @Override
  public void updateFingerprint(Hasher hasher) {
    RowFingerprint fingerprint = new RowFingerprint(hasher);
    for (JsonPage page : pages) {
      for (JsonPage.Run run : page.getRuns()) {
        page.addToFingerprint(run, fingerprint);
      }
    }
    fingerprint.finish();
    hasher.putString(options.toFingerprintText(), UTF_8);
  }
}
