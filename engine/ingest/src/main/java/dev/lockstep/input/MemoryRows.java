package dev.lockstep.input;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hasher;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.input.reader.NamedRow;
import dev.lockstep.input.reader.NamedRowReader;
import dev.lockstep.input.reader.RowFingerprint;
import dev.lockstep.staging.RowReader;
import dev.lockstep.staging.RowSource;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Rows of Java values. A value is null, an object that converts to its column's type without loss,
 * or the text form of one. Rows are not copied, so an {@link Iterable} may produce them on demand.
 * One that can be iterated only once is refused when it is staged again.
 */
public final class MemoryRows implements RowSource {
  private final Iterable<NamedRow> rows;

  public MemoryRows(Iterable<NamedRow> rows) {
    this.rows = rows;
  }

  /** Wraps rows that map column names to values. Omitted columns are NULL. */
  public static RowSource of(Iterable<? extends Map<String, ?>> rows) {
    return new MemoryRows(
        IterableRows.convertRows(
            rows, row -> new NamedRow(List.copyOf(row.keySet()), row.values().toArray())));
  }

  /** Wraps rows that each have one value for each of {@code names}. */
  public static RowSource of(List<String> names, Iterable<@Nullable Object[]> rows) {
    List<String> sharedNames = List.copyOf(names);
    return new MemoryRows(IterableRows.convertRows(rows, row -> new NamedRow(sharedNames, row)));
  }

  @Override
  public RowReader openReader(TableSchema schema) {
    return new NamedRowReader(schema, InputOptions.DEFAULT) {
      private final Iterator<NamedRow> iterator = rows.iterator();
      private long rowCount;

      @Override
      protected @Nullable NamedRow readNamedRow() {
        if (!iterator.hasNext()) {
          return null;
        }
        rowCount++;
        return iterator.next();
      }

      @Override
      public String describePosition() {
        return "row " + rowCount;
      }
    };
  }

  @Override
  public boolean mayIgnoreColumns() {
    return false;
  }

  @Override
  public void updateFingerprint(Hasher hasher) {
    RowFingerprint fingerprint = new RowFingerprint(hasher);
    rows.forEach(fingerprint::addRow);
    fingerprint.finish();
  }

  /** Makes a single pass, because a second one may yield other rows or none. */
  @Override
  public <T> T readWithFingerprint(Function<RowSource, T> consumer, Hasher hasher) {
    RowFingerprint fingerprint = new RowFingerprint(hasher);
    Iterable<NamedRow> hashedRows =
        Iterables.transform(
            rows,
            row -> {
              fingerprint.addRow(row);
              return row;
            });
    T result = consumer.apply(new MemoryRows(hashedRows));
    fingerprint.finish();
    return result;
  }
}
