package dev.lockstep.query.sql.filter;

import com.google.common.base.Ascii;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.Timestamps;
import dev.lockstep.format.schema.TypeKind;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Inverts the casts, truncations and changes of zone that are applied to a time column, so that a
 * comparison of their result becomes a range of the column.
 *
 * @param kind the type of the result
 * @param lowerBound for a time, a column value below which no result reaches that time
 * @param upperBound for a time, a column value from which on every result reaches that time
 */
record TimeConversion(
    Column column,
    TypeKind kind,
    UnaryOperator<LocalDateTime> lowerBound,
    UnaryOperator<LocalDateTime> upperBound) {
  /** Returns null unless {@code column} has a time type. */
  static @Nullable TimeConversion createIdentity(Column column) {
    TypeKind kind = column.type().kind();
    TimeConversion identity = new TimeConversion(column, kind, time -> time, time -> time);
    return switch (kind) {
      case DATE, TIMESTAMP, TIMESTAMPTZ -> identity.addCast(kind);
      default -> null;
    };
  }

  TimeConversion addCast(TypeKind target) {
    return target == TypeKind.DATE
        ? addRounding(target, TruncationUnit.DAY::roundUp)
        : new TimeConversion(column, target, lowerBound, upperBound);
  }

  /** Returns null for an unknown {@code unit}. */
  @Nullable TimeConversion addTruncation(String unit) {
    TypeKind target = kind == TypeKind.DATE ? TypeKind.TIMESTAMP : kind;
    return TruncationUnit.findByName(unit)
        .map(found -> addRounding(target, found::roundUp))
        .orElse(null);
  }

  TimeConversion addBuckets(TimeBuckets buckets) {
    return addRounding(kind, buckets::roundUp).addCast(kind);
  }

  /** Local time is not monotonic, but lies within one day of UTC. Returns null for a DATE. */
  @Nullable TimeConversion addZone(String zone) {
    int dayCount = Ascii.equalsIgnoreCase(zone, "UTC") ? 0 : 1;
    return kind == TypeKind.DATE
        ? null
        : new TimeConversion(
            column,
            kind == TypeKind.TIMESTAMP ? TypeKind.TIMESTAMPTZ : TypeKind.TIMESTAMP,
            time -> lowerBound.apply(time.minusDays(dayCount)),
            time -> upperBound.apply(time.plusDays(dayCount)));
  }

  private TimeConversion addRounding(TypeKind target, UnaryOperator<LocalDateTime> roundUp) {
    return new TimeConversion(
        column,
        target,
        time -> lowerBound.apply(roundUp.apply(time)),
        time -> upperBound.apply(roundUp.apply(time)));
  }

  /** Returns a filter that holds wherever the result compares with {@code constants} as given. */
  Filter createFilter(Condition.Operator operator, List<Constant> constants) {
    List<LocalDateTime> times =
        constants.stream()
            .filter(Constant.Temporal.class::isInstance)
            .map(time -> Timestamps.toLocalDateTime(((Constant.Temporal) time).epochMicros()))
            .filter(time -> time.getYear() > 1 && time.getYear() <= 9999)
            .toList();
    if (times.size() < constants.size()) {
      return Filter.all();
    }
    return switch (operator) {
      case IS_NULL, IS_NOT_NULL -> Filter.all();
      case IN -> Filter.or(times.stream().map(time -> createRange(time, getNext(time))).toList());
      case BETWEEN -> createRange(times.getFirst(), getNext(times.getLast()));
      case LESS -> createRange(null, times.getFirst());
      case LESS_OR_EQUAL -> createRange(null, getNext(times.getFirst()));
      case GREATER -> createRange(getNext(times.getFirst()), null);
      case GREATER_OR_EQUAL -> createRange(times.getFirst(), null);
    };
  }

  Filter createRangeBefore(LocalDate end) {
    return createRange(null, end.atStartOfDay());
  }

  private static LocalDateTime getNext(LocalDateTime time) {
    return time.plus(1, ChronoUnit.MICROS);
  }

  /** Covers the results from {@code start}, inclusive, to {@code end}, exclusive. */
  private Filter createRange(@Nullable LocalDateTime start, @Nullable LocalDateTime end) {
    Value lower = start == null ? null : toValue(lowerBound.apply(start));
    Value upper = end == null ? null : toValue(upperBound.apply(end));
    return lower != null && upper != null && lower.compareTo(upper) >= 0
        ? Filter.none()
        : new Filter.Range(column.id(), lower, lower != null, upper, false);
  }

  private Value toValue(LocalDateTime time) {
    return Value.ofLong(
        column.type().kind() == TypeKind.DATE
            ? time.toLocalDate().toEpochDay()
            : Timestamps.toMicros(time));
  }
}
