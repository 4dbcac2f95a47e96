package dev.lockstep.executor.expression;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.lockstep.format.filter.Value;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.UUID;

/** DuckDB's order of values. */
public final class Ordering {
  private static final Comparator<Interval> INTERVAL_ORDER =
      Comparator.comparingInt(Interval::months)
          .thenComparingInt(Interval::days)
          .thenComparingLong(Interval::micros);

  private Ordering() {}

  /** Compares two values of one type, neither of which is NULL. */
  public static int compare(Vector left, int leftIndex, Vector right, int rightIndex) {
    if (left.getLayout() == Layout.LONGS && right.getLayout() == Layout.LONGS) {
      return Long.compare(left.getLongs()[leftIndex], right.getLongs()[rightIndex]);
    }
    return left.getLayout() == Layout.DOUBLES
        ? compareDoubles(left.getDoubles()[leftIndex], right.getDoubles()[rightIndex])
        : compare(
            requireNonNull(left.getValue(leftIndex)), requireNonNull(right.getValue(rightIndex)));
  }

  /** Compares two values of one type, in the form of {@link Vector#getValue}. */
  public static int compare(Object left, Object right) {
    return switch (left) {
      case String text -> compareStrings(text, (String) right);
      case Long number when right instanceof Long other -> number.compareTo(other);
      case Double number -> compareDoubles(number, (Double) right);
      case ByteString bytes -> Value.compareBytes(bytes, (ByteString) right);
      case BigDecimal number -> number.compareTo((BigDecimal) right);
      case UUID uuid -> compareUuids(uuid, (UUID) right);
      case Interval interval ->
          INTERVAL_ORDER.compare(interval.normalize(), ((Interval) right).normalize());
      default -> ValueType.toBigInteger(left).compareTo(ValueType.toBigInteger(right));
    };
  }

  /** NaN is the greatest value and equals itself, and -0.0 equals 0.0. */
  public static int compareDoubles(double left, double right) {
    return Double.compare(left + 0.0, right + 0.0);
  }

  /** Compares by code point, as UTF-8 sorts, and not by UTF-16 unit. */
  public static int compareStrings(String left, String right) {
    int length = Math.min(left.length(), right.length());
    for (int i = 0; i < length; i++) {
      if (left.charAt(i) != right.charAt(i)) {
        return Integer.compare(left.codePointAt(i), right.codePointAt(i));
      }
    }
    return Integer.compare(left.length(), right.length());
  }

  private static int compareUuids(UUID left, UUID right) {
    int order = Long.compareUnsigned(left.getMostSignificantBits(), right.getMostSignificantBits());
    return order != 0
        ? order
        : Long.compareUnsigned(left.getLeastSignificantBits(), right.getLeastSignificantBits());
  }
}
