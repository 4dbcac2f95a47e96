package dev.lockstep.input;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hasher;
import dev.lockstep.common.StableMaps;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.input.reader.NamedRow;
import dev.lockstep.input.reader.NamedRowReader;
import dev.lockstep.input.reader.RowFingerprint;
import dev.lockstep.parquet.read.NestedValue;
import dev.lockstep.staging.RowReader;
import dev.lockstep.staging.RowSource;
import java.util.ArrayList;
import java.util.Collection;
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
  private final InputOptions options;

  public MemoryRows(Iterable<NamedRow> rows) {
    this(rows, InputOptions.DEFAULT);
  }

  /** The fingerprint omits {@code options}, so the caller must add them. */
  public MemoryRows(Iterable<NamedRow> rows, InputOptions options) {
    this.rows = rows;
    this.options = options;
  }

  /** Wraps rows that map column names to values. Omitted columns are NULL. */
  public static RowSource of(Iterable<? extends Map<String, ?>> rows) {
    return new MemoryRows(
        IterableRows.convertRows(
            rows, row -> createRow(List.copyOf(row.keySet()), row.values().toArray())));
  }

  /** Wraps rows that each have one value for each of {@code names}. */
  public static RowSource of(List<String> names, Iterable<@Nullable Object[]> rows) {
    List<String> sharedNames = List.copyOf(names);
    return new MemoryRows(IterableRows.convertRows(rows, row -> createRow(sharedNames, row)));
  }

  private static NamedRow createRow(List<String> names, @Nullable Object[] values) {
    // The caller's array is copied only if a value changes.
    @Nullable Object[] converted = null;
    for (int index = 0; index < Math.min(values.length, names.size()); index++) {
      if (values[index] instanceof Map || values[index] instanceof List) {
        converted = converted == null ? values.clone() : converted;
        converted[index] = toNestedValue(values[index], names.get(index), /* depth= */ 1);
      }
    }
    return new NamedRow(names, converted == null ? values : converted);
  }

  private static @Nullable Object toNestedValue(@Nullable Object value, String name, int depth) {
    if (depth > NestedValue.MAX_DEPTH) {
      throw NestedValue.createDepthError(name);
    }
    return switch (value) {
      case Map<?, ?> map -> {
        Map<?, ?> ordered = StableMaps.stabilizeOrder(map);
        yield new NestedValue.Entries(
            toElements(ordered.keySet(), name, depth), toElements(ordered.values(), name, depth));
      }
      case List<?> list -> new NestedValue.Array(toElements(list, name, depth));
      case null, default -> value;
    };
  }

  private static List<@Nullable Object> toElements(Collection<?> values, String name, int depth) {
    List<@Nullable Object> elements = new ArrayList<>();
    for (Object value : values) {
      elements.add(toNestedValue(value, name, depth + 1));
    }
    return elements;
  }

  @Override
  public RowReader openReader(TableSchema schema) {
    return new NamedRowReader(schema, options) {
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
    T result = consumer.apply(new MemoryRows(hashedRows, options));
    fingerprint.finish();
    return result;
  }
}
