package dev.lockstep.query.engine;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Generates statements whose plan depends on the data: graphs of many joins, and the first rows of
 * each key. Placeholders are those of {@link StatementGenerator}.
 */
final class ReportGenerator {
  private static final String FILTERS =
      "#.code_ <> @CODE@|#.code_ >= @CODE@|#.id % 3 <> 1|#.id % 2 = 0|#.quantity_ < @QUANTITY@|#.amount_ > @AMOUNT@"
          + "|#.integer_ IS NOT NULL|#.boolean_ IS NULL|#.name_ LIKE '%e%1%'|#.varchar_ NOT LIKE '%a'"
          + "|(CASE WHEN #.id > @CODE@ THEN #.code_ END) BETWEEN 1 AND @CODE@";
  private static final String KEYS = "id|id|code_|quantity_|quantity_ * 1000003::BIGINT|id % 7";

  private final Random random;

  ReportGenerator(Random random) {
    this.random = random;
  }

  String generateStatement() {
    return random.nextBoolean() ? generateJoinGraph() : generateFirstRows();
  }

  /** Each table after the first has a key join, which bounds the result. */
  private String generateJoinGraph() {
    int tableCount = random.nextInt(3, 7);
    List<String> tables = new ArrayList<>(List.of(chooseText("large|large|unkeyed") + " t0"));
    List<String> conditions = new ArrayList<>();
    for (int index = 1; index < tableCount; index++) {
      tables.add(
          chooseText(
                  "large|large|small|small|small|tiny|unkeyed|(FROM small UNION ALL FROM tiny)"
                      + "|(FROM large QUALIFY row_number() OVER (PARTITION BY quantity_ ORDER BY id) <= 2)"
                      + "|(SELECT * REPLACE (count(*) OVER (PARTITION BY code_) AS quantity_) FROM small)"
                      + "|(SELECT s.* REPLACE (t.code_ AS code_) FROM small s LEFT JOIN tiny t ON s.code_ = t.id)")
              + " t"
              + index);
      conditions.add(
          fillAliases(
              chooseText(
                  "#.id = $.id|#.id = $.code_|#.id = $.code_|#.id = $.quantity_|#.id IS NOT DISTINCT FROM $.code_"
                      + "|#.id = $.code_ + t0.code_|#.id * 1000003::BIGINT = $.id * 1000003::BIGINT"),
              index,
              random.nextInt(index)));
    }
    for (int count = random.nextInt(4); count > 0; count--) {
      conditions.add(
          fillAliases(generateCondition(), random.nextInt(tableCount), random.nextInt(tableCount)));
    }
    // The reference does not optimize, and so needs each key join in ON.
    StringBuilder from = new StringBuilder(tables.getFirst());
    for (int index = 1; index < tableCount; index++) {
      from.append(chooseText(" JOIN | JOIN | JOIN | JOIN | JOIN | LEFT JOIN "))
          .append(tables.get(index))
          .append(" ON ")
          .append(conditions.removeFirst());
    }
    return fillAliases(
            chooseText(
                "SELECT count(*) %s|SELECT #.code_, count(*), sum($.id), max($.name_) %s GROUP BY 1|SELECT max(#.id) %s"
                    + "|SELECT #.code_, sum(t0.id), sum($.quantity_) %s GROUP BY 1|SELECT #.id AS a, $.code_ AS b %s ORDER BY 1 DESC, 2 LIMIT 9"),
            random.nextInt(tableCount),
            random.nextInt(tableCount))
        .formatted(
            "FROM "
                + from
                + (conditions.isEmpty() ? "" : " WHERE " + String.join(" AND ", conditions)));
  }

  /** Returns a condition on the aliases {@code #} and {@code $}. */
  private String generateCondition() {
    return switch (random.nextInt(7)) {
      case 0 ->
          "#."
              + chooseText(KEYS)
              + chooseText(" = | = | < | <> | IS NOT DISTINCT FROM ")
              + "$."
              + chooseText(KEYS);
      case 1 ->
          chooseText(
              "#.code_ = $.code_|#.varchar_ = $.varchar_|#.double_ = $.double_|#.boolean_ IS NOT DISTINCT FROM $.boolean_");
      case 2, 3 ->
          "(%s AND %s OR %s AND %s)"
              .formatted(
                  generateFilter("#"),
                  generateFilter("$"),
                  generateFilter(chooseText("#|#|$")),
                  generateFilter("$"));
      case 4 ->
          chooseText(
                  "#.id IN (SELECT id FROM small s WHERE %s)|EXISTS (FROM small s WHERE s.id = #.code_ AND s.integer_ <> $.integer_ AND %s)"
                      + "|NOT EXISTS (FROM small s WHERE s.id = #.code_ AND s.integer_ < $.integer_ AND %s)"
                      + "|NOT EXISTS (FROM small s WHERE s.id = #.code_ AND s.boolean_ <> $.boolean_ AND %s)"
                      + "|#.integer_ < ANY (SELECT integer_ FROM tiny s WHERE %s)")
              .formatted(generateFilter("s"));
      default -> generateFilter("#");
    };
  }

  private String generateFirstRows() {
    String source =
        "FROM large l"
            + chooseText(
                "||| JOIN small s ON l.quantity_ = s.id| JOIN tiny s ON l.code_ = s.code_ AND l.integer_ <> s.integer_"
                    + "| LEFT JOIN tiny s ON l.smallint_ = s.id| RIGHT JOIN small s ON l.id = s.id| ANTI JOIN tiny s ON l.code_ = s.id"
                    + "| JOIN small s ON l.quantity_ = s.id JOIN tiny t ON l.code_ = t.id");
    String keys =
        chooseText(
                "l.code_|l.code_|l.quantity_|l.name_|l.varchar_, l.boolean_|l.code_ % 2|l.double_|l.wide_decimal_")
            + (source.contains("JOIN") && !source.contains("ANTI") ? chooseText("|, s.code_") : "");
    String time =
        "l."
            + chooseText(
                "event_time_|event_time_|id|quantity_|bigint_|date_|amount_|double_|name_");
    String order = " ORDER BY " + time + chooseText("| DESC| DESC| DESC NULLS FIRST") + ", l.id";
    String filter = random.nextBoolean() ? "true" : generateFilter("l");
    String input = source + " WHERE " + filter;
    return switch (random.nextInt(5)) {
      case 0 -> "SELECT DISTINCT ON (%s) l.id %s%s".formatted(keys, input, order);
      case 1 ->
          "SELECT o.id AS a, r.id FROM small o, LATERAL (SELECT l.id FROM large l WHERE l.quantity_ = o.id AND %s%s LIMIT %s) r WHERE %s"
              .formatted(filter, order, chooseText("1|3"), generateFilter("o"));
      case 2 ->
          "SELECT %s AS a %s GROUP BY %s"
              .formatted(
                  chooseText(
                          "max(#)|min(#)|min(#) AS b, max(#)|arg_max(l.integer_, l.id) AS b, max(l.id)|arg_min(l.varchar_, l.id) AS b, arg_min(l.date_, l.id)"
                              + "|arg_max(nullif(l.code_, 1), l.id)|max(#) FILTER (l.boolean_)|count(*) AS b, max(#)")
                      .replace("#", time),
                  input,
                  keys);
      default ->
          "SELECT l.id %s QUALIFY row_number() OVER (PARTITION BY %s%s) %s"
              .formatted(input, keys, order, chooseText("= 1|= 1|<= 3|= 2"));
    };
  }

  private String generateFilter(String alias) {
    return chooseText(FILTERS).replace("#", alias);
  }

  private static String fillAliases(String template, int firstIndex, int secondIndex) {
    return template.replace("#", "t" + firstIndex).replace("$", "t" + secondIndex);
  }

  private String chooseText(String alternatives) {
    List<String> texts = Splitter.on('|').splitToList(alternatives);
    return texts.get(random.nextInt(texts.size()));
  }
}
