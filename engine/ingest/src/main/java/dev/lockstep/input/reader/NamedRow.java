package dev.lockstep.input.reader;

import static java.util.Objects.requireNonNull;

import dev.lockstep.parquet.InvalidInputException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One untyped row with its own column names. Consecutive rows share equal name lists. */
@SuppressWarnings("ArrayRecordComponent") // Internal, and never compared or modified.
public record NamedRow(List<String> names, @Nullable Object[] values)
    implements RowFingerprint.Values {
  public NamedRow {
    if (values.length != names.size()) {
      throw new InvalidInputException(
          "the row has %d values for the columns %s".formatted(values.length, names));
    }
  }

  @Override
  public boolean isNull(int index) {
    return values[index] == null;
  }

  @Override
  public void writeValue(int index, RowFingerprint target) {
    target.writeValue(requireNonNull(values[index]));
  }
}
