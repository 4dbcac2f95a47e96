package dev.lockstep.query.engine;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import dev.lockstep.sql.SqlLiterals;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** The types of generated statements, with few enough values that keys repeat, and edge values. */
@SuppressWarnings("ImmutableEnumChecker")
enum GeneratedType {
  SMALLINT("SMALLINT", Short::valueOf, "0|1|2|3|-1|7|32767|-32768"),
  INTEGER("INTEGER", Integer::valueOf, "0|1|2|3|4|5|-1|70000|2147483647|-2147483648"),
  /** Few adjacent values and no NULL, so that keys are dense. */
  CODE("INTEGER", Integer::valueOf, "2|1|3|0|4|5|-1"),
  BIGINT(
      "BIGINT",
      Long::valueOf,
      "0|1|2|3|-5|4294967296|9007199254740993|6364136223846793005|9223372036854775807|-9223372036854775808"),
  DECIMAL(
      "DECIMAL(12,2)",
      BigDecimal::new,
      "0.00|1.00|2.40|2.50|-0.01|3.33|9999999999.99|-9999999999.99"),
  WIDE_DECIMAL(
      "DECIMAL(30,2)",
      BigDecimal::new,
      "0.00|1.00|2.50|-7.77|184467440737095517.16|-184467440737095516.16|9999999999999999999999999999.99"),
  /** Sums of these values are exact, so they do not depend on the order of rows. */
  DOUBLE("DOUBLE", Double::valueOf, "0.0|-0.0|1.0|2.5|-0.25|3.0|1048576.5|Infinity|-Infinity|NaN"),
  FLOAT("FLOAT", Float::valueOf, "0.0|1.0|2.5|-8.125|3.0|-0.0|Infinity|NaN"),
  /** "Aa" and "BB" have one Java hash code. The last two sort differently in UTF-8 and UTF-16. */
  VARCHAR(
      "VARCHAR",
      text -> text,
      "Aa|BB|a||b|it's|12345678|a string of more than sixteen bytes|é|\uFFFD|😀"),
  BOOLEAN("BOOLEAN", Boolean::valueOf, "true|false"),
  DATE(
      "DATE",
      LocalDate::parse,
      "2024-02-28|2024-02-29|2024-03-01|1969-12-31|0001-01-01|9999-12-31"),
  TIMESTAMP(
      "TIMESTAMP",
      LocalDateTime::parse,
      "2024-02-29T00:00:00|2024-02-29T00:00:00.000001|2024-02-29T13:00:00|2024-03-01T00:00:00|1969-12-31T23:59:59|9999-12-31T23:59:59"),
  TIMESTAMPTZ(
      "TIMESTAMPTZ",
      Instant::parse,
      "2024-02-29T00:00:00Z|2024-03-10T07:00:00Z|2024-03-10T06:59:59Z|1900-01-01T00:00:00Z"),
  UUID(
      "UUID",
      java.util.UUID::fromString,
      "00000000-0000-0000-0000-000000000001|7fffffff-ffff-ffff-ffff-ffffffffffff|80000000-0000-0000-0000-000000000000|00000000-0000-0000-8000-000000000000"),
  BLOB("BLOB", text -> text.getBytes(StandardCharsets.UTF_8), "a||ab|é"),
  JSON("JSON", text -> text, "1|{}|[1]|null"),
  /** Averages and quantiles: deterministic, but their sums would depend on the order of rows. */
  RATIO("DOUBLE", Double::valueOf, "0.1|0.5|1.0|2.0|1.0E300"),
  // Columns of fact tables, with many values in a narrow range.
  QUANTITY("INTEGER", Integer::valueOf, joinValues(300, index -> index - 3)),
  AMOUNT(
      "DECIMAL(12,2)",
      BigDecimal::new,
      joinValues(2_000, index -> BigDecimal.valueOf(index * 53L - 900, 2))),
  NAME("VARCHAR", text -> text, joinValues(1_500, index -> "name " + index * 7 % 1_500)),
  EVENT_TIME(
      "TIMESTAMP",
      LocalDateTime::parse,
      joinValues(
          3_000,
          index ->
              LocalDateTime.parse("2024-03-09T22:00:00.000001")
                  .plusSeconds(index * 15L)
                  .minusNanos(index % 3 * 1_000L)
                  .format(DateTimeFormatter.ISO_DATE_TIME)));

  static final List<GeneratedType> EXACT =
      List.of(SMALLINT, INTEGER, BIGINT, DECIMAL, WIDE_DECIMAL, QUANTITY, AMOUNT);

  final String sql;
  private final Function<String, Object> parser;
  private final List<String> texts;

  GeneratedType(String sql, Function<String, Object> parser, String texts) {
    this.sql = sql;
    this.parser = parser;
    this.texts = Splitter.on('|').splitToList(texts);
  }

  private static String joinValues(int count, IntFunction<Object> generator) {
    return IntStream.range(0, count).mapToObj(generator).map(String::valueOf).collect(joining("|"));
  }

  boolean isSummable() {
    return EXACT.contains(this) || this == DOUBLE || this == FLOAT;
  }

  /** Prefers the earlier values. */
  private String chooseText(Random random) {
    int maxIndex = random.nextInt(texts.size());
    return texts.get(Math.min(maxIndex, random.nextInt(texts.size())));
  }

  Object chooseValue(Random random) {
    return parser.apply(chooseText(random));
  }

  /** Returns a bare number, a bare string or a typed value, for a {@code form} of 0, 1 or 2. */
  String chooseLiteral(Random random, int form) {
    String text = chooseText(random);
    if (isSummable() && text.matches("[-.0-9]+") && form == 0) {
      return random.nextInt(4) == 0 ? "2.4" : text;
    }
    return this != BLOB && form < 2
        ? SqlLiterals.quote(text)
        : SqlLiterals.render(parser.apply(text));
  }
}
