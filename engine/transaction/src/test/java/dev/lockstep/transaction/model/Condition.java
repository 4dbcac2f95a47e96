package dev.lockstep.transaction.model;

import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.sql.SqlLiterals;
import dev.lockstep.transaction.model.ModelTable.ModelColumn;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** A SQL condition with its three-valued meaning: a row that neither predicate matches is NULL. */
record Condition(
    String sql, Predicate<Map<Integer, Object>> isTrue, Predicate<Map<Integer, Object>> isFalse) {
  private static final List<Map.Entry<String, IntPredicate>> OPERATORS =
      List.of(
          Map.entry("=", order -> order == 0),
          Map.entry("=", order -> order == 0),
          Map.entry("<>", order -> order != 0),
          Map.entry("<", order -> order < 0),
          Map.entry("<=", order -> order <= 0),
          Map.entry(">", order -> order > 0),
          Map.entry(">=", order -> order >= 0));

  static Condition generate(Random random, ModelTable table) {
    return switch (random.nextInt(10)) {
      case 0, 1, 2 -> generate(random, table).and(generateComparison(random, table));
      case 3 -> generate(random, table).or(generateComparison(random, table));
      case 4 -> generate(random, table).negate();
      default -> generateComparison(random, table);
    };
  }

  private static Condition generateComparison(Random random, ModelTable table) {
    ModelColumn column = Generator.pick(random, table.columns);
    String name = Identifiers.quote(column.name());
    Predicate<Map<Integer, Object>> isNull = row -> row.get(column.identity()) == null;
    if (random.nextInt(8) == 0 || column.type().kind() == TypeKind.JSON) {
      return new Condition(name + " IS NULL", isNull, isNull.negate());
    }
    Object value = Generator.pick(random, AwkwardValues.listValues(column.type()));
    Map.Entry<String, IntPredicate> operator = Generator.pick(random, OPERATORS);
    Predicate<Map<Integer, Object>> holds =
        row ->
            operator
                .getValue()
                .test(AwkwardValues.compareValues(row.get(column.identity()), value));
    String literal = random.nextInt(4) == 0 ? SqlLiterals.render(value) : renderPlainLiteral(value);
    return new Condition(
        name + " " + operator.getKey() + " " + literal,
        isNull.negate().and(holds),
        isNull.negate().and(holds.negate()));
  }

  /** Spells {@code value} as a user would, which takes the path that avoids DuckDB. */
  private static String renderPlainLiteral(Object value) {
    return switch (value) {
      case Short _, Integer _, Long _, BigDecimal _ -> value.toString();
      case UUID _ -> "'" + value + "'";
      case LocalDate _ -> "DATE '" + value + "'";
      case LocalDateTime time ->
          "'" + DateTimeFormatter.ISO_DATE_TIME.format(time) + "'::TIMESTAMP";
      case Instant time ->
          "TIMESTAMPTZ '"
              + DateTimeFormatter.ISO_DATE_TIME.format(
                  time.atOffset(ZoneOffset.ofHoursMinutes(-3, -30)))
              + "'";
      default -> SqlLiterals.render(value);
    };
  }

  /** Returns an equivalent condition that cannot be stored. */
  Condition addSubquery() {
    return new Condition("(" + sql + ") AND (SELECT TRUE)", isTrue, isFalse);
  }

  private Condition and(Condition other) {
    return new Condition(
        "(" + sql + ") AND " + other.sql, isTrue.and(other.isTrue), isFalse.or(other.isFalse));
  }

  private Condition or(Condition other) {
    return new Condition(
        sql + " OR " + other.sql, isTrue.or(other.isTrue), isFalse.and(other.isFalse));
  }

  private Condition negate() {
    return new Condition("NOT (" + sql + ")", /* isTrue= */ isFalse, /* isFalse= */ isTrue);
  }
}
