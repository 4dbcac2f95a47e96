package dev.lockstep.input;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterables;
import com.google.common.collect.MapMaker;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.lockstep.input.reader.NamedRow;
import dev.lockstep.input.reader.RowFingerprint;
import dev.lockstep.parquet.InvalidInputException;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One pass over a caller's {@link Iterable}. It fails if an earlier pass has consumed rows, so that
 * a transaction that runs again does not take the remainder for the whole input.
 */
final class IterableRows<T> extends AbstractIterator<NamedRow> {
  /** A pass that has yielded a row. */
  private record Pass(HashCode firstRowHash, boolean isComplete) {}

  /** The last pass of each iterable and iterator, by identity. */
  private static final Map<Object, Pass> PASSES = new MapMaker().weakKeys().makeMap();

  private final Iterable<T> source;
  private final Iterator<T> iterator;
  private final Function<T, NamedRow> converter;
  private @Nullable HashCode firstRowHash;

  private IterableRows(Iterable<T> source, Function<T, NamedRow> converter) {
    this.source = source;
    this.iterator = source.iterator();
    this.converter = converter;
  }

  static <T> Iterable<NamedRow> convertRows(Iterable<T> source, Function<T, NamedRow> converter) {
    // Iteration does not consume a collection, and its owner may refill it between passes.
    return source instanceof Collection
        ? Iterables.transform(source, converter::apply)
        : () -> new IterableRows<>(source, converter);
  }

  @Override
  protected @Nullable NamedRow computeNext() {
    NamedRow row = iterator.hasNext() ? converter.apply(iterator.next()) : null;
    if (firstRowHash == null) {
      firstRowHash = row == null ? null : hashRow(row);
      checkRestarted(source);
      checkRestarted(iterator);
      recordPass(/* isComplete= */ false);
    }
    if (row == null) {
      recordPass(/* isComplete= */ true);
      return endOfData();
    }
    return row;
  }

  private void checkRestarted(Object input) {
    Pass previous = PASSES.get(input);
    if (previous != null
        && (previous.isComplete()
            ? firstRowHash == null
            : !previous.firstRowHash().equals(firstRowHash))) {
      throw new InvalidInputException(
          "an earlier pass has consumed rows of the Iterable; pass a Collection, or open the input in each run of the transaction");
    }
  }

  private void recordPass(boolean isComplete) {
    if (firstRowHash != null) {
      Pass pass = new Pass(firstRowHash, isComplete);
      List.of(source, iterator).forEach(input -> PASSES.put(input, pass));
    }
  }

  private static HashCode hashRow(NamedRow row) {
    Hasher hasher = Hashing.murmur3_128().newHasher();
    RowFingerprint fingerprint = new RowFingerprint(hasher);
    fingerprint.addRow(row);
    fingerprint.finish();
    return hasher.hash();
  }
}
