package dev.lockstep.benchmark.workload.dashboards;

import dev.lockstep.benchmark.data.Column;
import dev.lockstep.benchmark.data.ResultTable;
import dev.lockstep.benchmark.data.Timeline;
import java.time.LocalDateTime;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.function.Predicate;

/** An expression that has one value, or {@link ResultTable#NULL}, for all rows of a cell. */
@FunctionalInterface
interface Attribute {
  Attribute STORE = ofColumn(SalesSchema.STORE);
  Attribute REGION = ofColumn(SalesSchema.REGION);
  Attribute PRODUCT = ofColumn(SalesSchema.PRODUCT);
  Attribute CHANNEL = ofColumn(SalesSchema.CHANNEL);
  Attribute STATUS = ofColumn(SalesSchema.STATUS);
  Attribute COUPON = ofColumn(SalesSchema.COUPON);
  Attribute QUANTITY = ofColumn(SalesSchema.QUANTITY);
  Attribute RATING = ofColumn(SalesSchema.RATING);
  Attribute REFERRER = ofColumn(SalesSchema.REFERRER);
  Attribute CATEGORY = ofColumn(SalesSchema.CATEGORY);
  Attribute PRODUCT_NAME = ofColumn(SalesSchema.PRODUCT_NAME);
  Attribute BRAND = ofColumn(SalesSchema.BRAND);
  Attribute UNIT_COST = ofColumn(SalesSchema.UNIT_COST);
  Attribute DEVICE = ofColumn(SalesSchema.DEVICE);

  Attribute CART = fact -> fact.cell().member();

  /** The minute of a recent order, the day of a historical one, or the period of a rollup row. */
  Attribute BUCKET = ofTime(time -> time);

  Attribute DATE = ofTime(LocalDateTime::toLocalDate);

  Object getValue(Fact fact);

  static Attribute ofTime(Function<LocalDateTime, Object> function) {
    return fact -> function.apply(Timeline.toDateTime(fact.cell().bucket()));
  }

  /** Applies {@code function} to values other than NULL. */
  default Attribute mapText(Function<String, Object> function) {
    return fact -> getValue(fact) instanceof String text ? function.apply(text) : ResultTable.NULL;
  }

  /** Applies {@code function} to values other than NULL. */
  default Attribute mapInteger(IntFunction<Object> function) {
    return fact ->
        getValue(fact) instanceof Number number
            ? function.apply(number.intValue())
            : ResultTable.NULL;
  }

  default Attribute replaceNull(Object replacement) {
    return fact -> getValue(fact).equals(ResultTable.NULL) ? replacement : getValue(fact);
  }

  default Predicate<Fact> isIn(Object... values) {
    Set<Object> valueSet = Set.of(values);
    return fact -> valueSet.contains(getValue(fact));
  }

  default Predicate<Fact> isNotNull() {
    return isIn(ResultTable.NULL).negate();
  }

  private static Attribute ofColumn(Column column) {
    LongFunction<Object> encoder = column.encoder();
    return switch (column.field()) {
      case TENANT -> fact -> encoder.apply(fact.cell().tenant());
      case MEMBER -> fact -> encoder.apply(fact.cell().member());
      default -> fact -> encoder.apply(fact.categoryId());
    };
  }
}
