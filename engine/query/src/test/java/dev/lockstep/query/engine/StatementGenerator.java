package dev.lockstep.query.engine;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import dev.lockstep.sql.SqlLiterals;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Generates nested statements whose multiset of rows is determined by SQL. A value to compare with
 * is a placeholder such as {@code @INTEGER@}, so that one cached plan can run with several.
 */
final class StatementGenerator {
  private static final int MAX_ROW_COUNT = 80_000;
  private static final int MAX_USUAL_RESULT_ROW_COUNT = 1_000;
  static final List<String> COMPARISONS =
      List.of(
          "=", "<>", "<", "<=", ">", ">=", ">=", "<=", "IS DISTINCT FROM", "IS NOT DISTINCT FROM");

  private static final Pattern OTHER_OPERAND = Pattern.compile("\\{(\\w+)}");

  record Term(String sql, GeneratedType type) {}

  /** A FROM item, and a rough upper bound of its row count. */
  record Source(String sql, List<Term> columns, long rowCount) {}

  private final Random random;
  private final List<Source> tables;
  private int nameCount;

  StatementGenerator(Random random, List<Source> tables) {
    this.random = random;
    this.tables = new ArrayList<>(tables);
  }

  /** Returns a statement that orders its rows completely if {@code isOrdered}. */
  String generateStatement(boolean isOrdered) {
    Source input = hasChance(4) ? generateStarQuery() : generateSource(1 + random.nextInt(3));
    if (input.rowCount > MAX_USUAL_RESULT_ROW_COUNT && !hasChance(4)) {
      input = generateAggregation(input, " FROM " + input.sql);
    }
    if (!isOrdered && hasChance(10)) {
      return "SELECT %s, %s(%s) AS inexact FROM %s GROUP BY 1"
          .formatted(
              choose(input.columns).sql,
              chooseText("stddev|stddev_samp|stddev_pop|variance|var_samp|var_pop|avg"),
              findColumn(input.columns, GeneratedType.SMALLINT),
              input.sql);
    }
    return "SELECT * FROM "
        + input.sql
        + (isOrdered ? " ORDER BY " + generateTotalOrder(input.columns) : "");
  }

  Source chooseDimension() {
    return choose(
        tables.stream().filter(table -> table.sql.matches("tiny|small|unkeyed")).toList());
  }

  /** Aggregates the largest table, which may be joined with small ones, as a dashboard does. */
  private Source generateStarQuery() {
    Source large = choose(tables.stream().filter(table -> table.sql.equals("large")).toList());
    List<Term> factColumns =
        Stream.of("code", "quantity", "amount", "name", "varchar", "event_time", "double")
            .map(name -> new Term(name + "_", GeneratedType.valueOf(Ascii.toUpperCase(name))))
            .toList();
    Source input =
        createAlias(hasChance(3) ? large : new Source(large.sql, factColumns, large.rowCount));
    Source facts = input;
    for (int i = 0; i < 2 && hasChance(2 + i); i++) {
      Source dimension = createAlias(chooseDimension());
      String condition =
          chooseText(
                  "#.code_ = $.id|#.quantity_ = $.id|#.code_ = $.code_ AND #.quantity_ % 40 = $.id|#.varchar_ = $.varchar_ AND #.code_ = $.code_")
              .replace("#", facts.sql.replaceFirst(".* ", ""))
              .replace("$", dimension.sql.replaceFirst(".* ", ""));
      List<Term> columns =
          Stream.concat(input.columns.stream(), dimension.columns.stream()).toList();
      input =
          new Source(
              "%s %s JOIN %s ON %s%s"
                  .formatted(
                      input.sql,
                      chooseText("INNER|INNER|LEFT|LEFT|RIGHT|FULL"),
                      dimension.sql,
                      condition,
                      hasChance(4) ? " AND " + generatePredicate(columns, 0) : ""),
              columns,
              input.rowCount);
    }
    return generateAggregation(
        input, " FROM " + input.sql + (hasChance(4) ? "" : " WHERE " + generateCondition(input)));
  }

  Source createAlias(Source table) {
    String alias = "t" + nameCount++;
    List<Term> columns =
        table.columns.stream()
            .map(column -> new Term(alias + "." + column.sql, column.type))
            .toList();
    return new Source(table.sql + " " + alias, columns, table.rowCount);
  }

  private Source generateSource(int depth) {
    if (depth <= 0) {
      return createAlias(choose(tables));
    }
    if (hasChance(30)) {
      Source constant = new Source("", List.of(new Term("1", GeneratedType.INTEGER)), 1);
      return createQuery("", generateList(1, 3, constant, this::generateSubquery), "", 1);
    }
    if (depth > 1 && hasChance(8)) {
      return generateCte(depth);
    }
    Source input = generateSource(depth - 1);
    for (int i = 0; i < 2 && hasChance(3); i++) {
      input = generateJoin(input, generateSource(random.nextInt(depth)));
    }
    String from = " FROM " + input.sql + (hasChance(2) ? " WHERE " + generateCondition(input) : "");
    List<Term> terms = generateList(1, 4, input, this::generateScalar);
    return switch (random.nextInt(12)) {
      case 0, 1, 2 -> generateAggregation(input, from);
      case 3, 4 -> generateWindow(input, terms, from);
      case 5 -> createQuery("DISTINCT ", terms, from, input.rowCount);
      case 6 ->
          createQuery(
              hasChance(2) ? "DISTINCT ON (%s) ".formatted(choose(input.columns).sql) : "",
              terms,
              from
                  + " ORDER BY "
                  + generateTotalOrder(input.columns)
                  + " LIMIT "
                  + chooseText("0|1|3|10|10|3000")
                  + chooseText("| OFFSET 2"),
              Math.min(3000, input.rowCount));
      case 7 -> generateSetOperation(terms, from, input.rowCount, generateSource(depth - 1));
      case 8 -> {
        terms.add(generateSubquery(input));
        yield createQuery("", terms, from, input.rowCount);
      }
      case 9 ->
          createQuery(
              "DISTINCT ON (%s) ".formatted(choose(input.columns).sql),
              terms,
              from + " ORDER BY " + generateTotalOrder(input.columns),
              input.rowCount);
      default -> createQuery("", terms, from, input.rowCount);
    };
  }

  private Source createQuery(String modifier, List<Term> terms, String tail, long rowCount) {
    String alias = "q" + nameCount++;
    List<Term> columns = new ArrayList<>();
    List<String> items = new ArrayList<>();
    for (Term term : terms) {
      String name = "c" + nameCount++;
      items.add(term.sql + " AS " + name);
      columns.add(new Term(name, term.type));
    }
    return new Source(
        "(SELECT %s%s%s) %s".formatted(modifier, String.join(", ", items), tail, alias),
        columns,
        rowCount);
  }

  private Source generateCte(int depth) {
    Source definition = generateSource(depth - 1);
    Source reference = new Source("w" + nameCount++, definition.columns, definition.rowCount);
    tables.addAll(Collections.nCopies(20, reference));
    Source joined = generateJoin(generateSource(1), generateSource(random.nextInt(2)));
    tables.removeIf(reference::equals);
    Source body =
        createQuery(
            "",
            generateList(2, 4, joined, this::generateScalar),
            " FROM " + joined.sql,
            joined.rowCount);
    return new Source(
        "(WITH %s AS (SELECT * FROM %s) %s"
            .formatted(reference.sql, definition.sql, body.sql.substring(1)),
        body.columns,
        body.rowCount);
  }

  private Source generateJoin(Source left, Source right) {
    long rowCount = left.rowCount * right.rowCount;
    if (rowCount > 4 * MAX_ROW_COUNT) {
      return left;
    }
    List<Term> columns = new ArrayList<>(left.columns);
    String condition = generateCorrelation(left, right, chooseText("=|=|=|IS NOT DISTINCT FROM"));
    Term time = choose(right.columns);
    if (hasChance(6) && left.columns.stream().anyMatch(column -> column.type == time.type)) {
      // Of the right rows that tie, any may match, so only the compared column is determined.

      columns.add(time);
      return new Source(
          "%s ASOF %s JOIN %s ON %s AND %s %s %s"
              .formatted(
                  left.sql,
                  chooseText("|LEFT"),
                  right.sql,
                  condition,
                  findColumn(left.columns, time.type),
                  chooseText("<|<=|>|>="),
                  time.sql),
          columns,
          left.rowCount);
    }
    columns.addAll(right.columns);
    if (rowCount < 2_000 && hasChance(6)) {
      return new Source(left.sql + " CROSS JOIN " + right.sql, columns, rowCount);
    }
    while (hasChance(3)) {
      condition +=
          (hasChance(6) ? " OR " : " AND ")
              + (hasChance(2)
                  ? generateCorrelation(left, right, chooseText("=|=|<|<>"))
                  : generatePredicate(columns, 1));
    }
    boolean isSemi = hasChance(7);
    return new Source(
        "%s %s JOIN %s ON %s"
            .formatted(
                left.sql,
                chooseText(isSemi ? "SEMI|ANTI" : "INNER|INNER|LEFT|LEFT|RIGHT|FULL"),
                right.sql,
                condition),
        isSemi ? left.columns : columns,
        rowCount / 4 + left.rowCount + right.rowCount);
  }

  private String generateCorrelation(Source left, Source right, String operator) {
    List<String> candidates = new ArrayList<>();
    boolean mixesTypes = hasChance(5);
    for (Term first : left.columns) {
      for (Term second : right.columns) {
        if (first.type == second.type
            || (mixesTypes && first.type.isSummable() && second.type.isSummable())) {
          // A predicate on the key itself is what the optimizer transfers to the other side.
          candidates.add(
              first.sql
                  + " "
                  + operator
                  + " "
                  + second.sql
                  + (hasChance(8) ? " AND " + generatePredicate(List.of(first, second), 1) : ""));
        }
      }
    }
    return candidates.isEmpty()
        ? "(%s IS NULL) %s (%s IS NULL)"
            .formatted(choose(left.columns).sql, operator, choose(right.columns).sql)
        : choose(candidates);
  }

  private Source generateSetOperation(List<Term> terms, String from, long rowCount, Source right) {
    String items =
        terms.stream().map(term -> findColumn(right.columns, term.type)).collect(joining(", "));
    return createQuery(
        "",
        terms,
        "%s %s SELECT %s FROM %s"
            .formatted(
                from,
                chooseText("UNION ALL|UNION ALL|UNION|EXCEPT|EXCEPT ALL|INTERSECT|INTERSECT ALL"),
                items,
                right.sql),
        rowCount + right.rowCount);
  }

  private Source generateAggregation(Source input, String from) {
    List<Term> terms = generateList(0, 3, input, this::generateScalar);
    String keys = terms.stream().map(Term::sql).collect(joining(", "));
    String tail = from;
    if (!keys.isEmpty()) {
      tail +=
          " GROUP BY "
              + chooseText("#|#|ALL|ALL|ROLLUP (#)|CUBE (#)|GROUPING SETS ((#), ())")
                  .replace("#", keys);
      if (!tail.endsWith("ALL") && hasChance(4)) {
        terms.add(new Term("grouping(" + keys + ")", GeneratedType.BIGINT));
      }
    }
    terms.addAll(generateList(1, 3, input, source -> generateAggregate(source, "")));
    return createQuery(
        "",
        terms,
        tail + (hasChance(5) ? " HAVING " + generatePredicate(terms, 1) : ""),
        keys.isEmpty() ? 1 : Math.min(2 * input.rowCount, 1_000));
  }

  private Term generateAggregate(Source input, String overClause) {
    boolean allowsOrder = overClause.isEmpty();
    Term value = generateScalar(input);
    String order = " ORDER BY " + generateTotalOrder(List.of(choose(input.columns), value));
    Term call =
        switch (random.nextInt(allowsOrder ? 11 : 9)) {
          case 0 -> new Term("count(*)", GeneratedType.BIGINT);
          case 1, 2 ->
              new Term(
                  chooseText(
                      "count(#)|count(DISTINCT #)|count(DISTINCT #)|approx_count_distinct(#)"),
                  GeneratedType.BIGINT);
          case 3 -> new Term(chooseText("min(#)|max(#)"), value.type);
          case 9 ->
              new Term(
                  chooseText("first|last|any_value|arbitrary") + "(#" + order + ")", value.type);
          case 10 ->
              new Term(
                  "%s(#, %s%s)"
                      .formatted(
                          chooseText("arg_min|arg_max|argmin|argmax|min_by|max_by"),
                          choose(input.columns).sql,
                          order),
                  value.type);
          default -> generateTypedAggregate(value.type, allowsOrder ? order : "");
        };
    String sql =
        call.sql.replace("#", value.sql)
            + (hasChance(6) ? " FILTER (WHERE " + generatePredicate(input.columns, 0) + ")" : "")
            + overClause;
    return new Term(sql, call.type);
  }

  private Term generateTypedAggregate(GeneratedType type, String order) {
    if (type.isSummable()) {
      return hasChance(2)
          ? new Term(
              chooseText("sum(#)|sum(#)|sum(DISTINCT #)"),
              GeneratedType.EXACT.contains(type)
                  ? GeneratedType.WIDE_DECIMAL
                  : GeneratedType.DOUBLE)
          : generateAverage(type);
    }
    return switch (type) {
      case BOOLEAN ->
          hasChance(3)
              ? new Term(chooseText("count_if(#)|countif(#)"), GeneratedType.BIGINT)
              : new Term(chooseText("bool_and(#)|bool_or(#)"), type);
      case VARCHAR ->
          new Term(
              order.isEmpty()
                  ? "max(#)"
                  : chooseText(
                          "string_agg(#, '-'$)|group_concat(#$)|listagg(#, ''$)|string_agg(DISTINCT # ORDER BY #)")
                      .replace("$", order),
              type);
      default -> new Term(chooseText("min(#)|max(#)"), type);
    };
  }

  private Source generateWindow(Source input, List<Term> terms, String from) {
    String partition = hasChance(3) ? "" : "PARTITION BY " + choose(terms).sql;
    String total = partition + " ORDER BY " + generateTotalOrder(input.columns);
    if (hasChance(5)) {
      terms.add(new Term("row_number() OVER (" + total + ")", GeneratedType.BIGINT));
      return createQuery(
          "",
          terms,
          from + " QUALIFY " + terms.getLast().sql + chooseText(" = 1| <= 3| < 3| = 2| > 1"),
          input.rowCount);
    }
    terms.addAll(generateList(1, 3, input, source -> generateWindowCall(source, partition, total)));
    return createQuery("", terms, from, input.rowCount);
  }

  private Term generateWindowCall(Source input, String partition, String total) {
    Term column = choose(input.columns);
    String partial = partition + " ORDER BY " + generateTotalOrder(List.of(column));
    String frame =
        " BETWEEN "
            + chooseText(
                "UNBOUNDED PRECEDING AND CURRENT ROW|# PRECEDING AND CURRENT ROW|# PRECEDING AND # FOLLOWING|CURRENT ROW AND UNBOUNDED FOLLOWING|UNBOUNDED PRECEDING AND # PRECEDING|# FOLLOWING AND # FOLLOWING");
    String rows = total + " ROWS" + frame.replace("#", chooseText("0|1|2|5"));
    String range =
        switch (column.type) {
          case SMALLINT, INTEGER, DOUBLE -> partial + " RANGE" + frame.replace("#", "2");
          case TIMESTAMP, DATE -> partial + " RANGE" + frame.replace("#", "INTERVAL 1 DAY");
          default -> partial;
        };
    return switch (random.nextInt(9)) {
      case 0 ->
          new Term(
              chooseText("row_number()|ntile(3)|ntile(50)") + " OVER (" + total + ")",
              GeneratedType.BIGINT);
      case 1 ->
          new Term(
              chooseText("rank()|dense_rank()") + " OVER (" + partial + ")", GeneratedType.BIGINT);
      case 2 ->
          new Term(
              chooseText("percent_rank()|cume_dist()") + " OVER (" + partial + ")",
              GeneratedType.RATIO);
      case 3 ->
          new Term(
              chooseText("lag(#)|lead(#)|lag(#, 2, #)|lead(#, 0)|lead(#, 3, NULL)")
                      .replace("#", column.sql)
                  + " OVER ("
                  + total
                  + ")",
              column.type);
      case 4 ->
          new Term(
              chooseText("first_value(#|last_value(#|nth_value(#, 2").replace("#", column.sql)
                  + chooseText("| IGNORE NULLS")
                  + ") OVER ("
                  + choose(List.of(total, rows))
                  + ")",
              column.type);
      default ->
          generateAggregate(
              input, " OVER (" + choose(List.of(partition, partial, rows, range)) + ")");
    };
  }

  private Term generateSubquery(Source outer) {
    Source inner = generateSource(0);
    if (inner.rowCount * outer.rowCount > 10 * MAX_ROW_COUNT) {
      return generateScalar(outer);
    }
    String from =
        " FROM "
            + inner.sql
            + " WHERE "
            + generatePredicate(inner.columns, 1)
            + (hasChance(2)
                ? " AND "
                    + generateCorrelation(outer, inner, chooseText("=|=|<|IS NOT DISTINCT FROM"))
                : "");
    Term operand = choose(outer.columns);
    String column = findColumn(inner.columns, operand.type);
    return switch (random.nextInt(7)) {
      case 0, 1 ->
          new Term(
              "(%s EXISTS (SELECT 1%s))".formatted(chooseText("|NOT"), from),
              GeneratedType.BOOLEAN);
      case 2, 3, 4 ->
          new Term(
              "(%s %s (SELECT %s%s))"
                  .formatted(operand.sql, chooseText("IN|IN|NOT IN|NOT IN|> ALL"), column, from),
              GeneratedType.BOOLEAN);
      case 5 ->
          new Term(
              "(SELECT %s%s%s)".formatted(column, from, hasChance(6) ? "" : " ORDER BY 1 LIMIT 1"),
              operand.type);
      default -> {
        Term call = generateAggregate(inner, "");
        yield new Term("(SELECT " + call.sql + from + ")", call.type);
      }
    };
  }

  private String generateCondition(Source input) {
    if (hasChance(8)) {
      return generateCorrelation(input, input, "=");
    }
    if (!hasChance(4)) {
      return generatePredicate(input.columns, 2);
    }
    Term subquery = generateSubquery(input);
    return subquery.sql
        + (subquery.type == GeneratedType.BOOLEAN
            ? ""
            : chooseText(" = | < | >= ") + findColumn(input.columns, subquery.type))
        + (hasChance(2) ? "" : chooseText(" AND | OR ") + generatePredicate(input.columns, 0));
  }

  private String generatePredicate(List<Term> columns, int depth) {
    if (depth > 0 && hasChance(3)) {
      return "%s(%s %s %s)"
          .formatted(
              hasChance(6) ? "NOT " : "",
              generatePredicate(columns, depth - 1),
              chooseText("AND|OR"),
              generatePredicate(columns, depth - 1));
    }
    Term column = hasChance(6) ? generateCall(choose(columns), columns) : choose(columns);
    String test =
        hasChance(2)
            ? choose(COMPARISONS) + " #"
            : chooseText(
                "IS NULL|IS NOT NULL|IS NOT NULL|IN (#, #, #)|NOT IN (#, #)|IN (#, NULL)|BETWEEN # AND #");
    return "(" + column.sql + " " + test.replace("#", "@" + column.type + "@") + ")";
  }

  private Term generateScalar(Source input) {
    Term column = choose(input.columns);
    return switch (random.nextInt(14)) {
      case 0 ->
          new Term(
              "coalesce(%s, %s)".formatted(column.sql, findColumn(input.columns, column.type)),
              column.type);
      case 1 ->
          new Term(
              "CASE WHEN %s IS NOT NULL THEN %s END"
                  .formatted(choose(input.columns).sql, column.sql),
              column.type);
      case 2 ->
          column.type == GeneratedType.BLOB
              ? column
              : new Term(
                  "(%s >= %s)"
                      .formatted(column.sql, column.type.chooseLiteral(random, random.nextInt(3))),
                  GeneratedType.BOOLEAN);
      case 3, 4, 5 -> generateCall(column, input.columns);
      case 6 -> generateCall(generateCall(column, input.columns), input.columns);
      default -> column;
    };
  }

  /** Applies a function that cannot fail. ExpressionDifferentialTest covers all functions. */
  Term generateCall(Term operand, List<Term> columns) {
    String calls =
        switch (operand.type) {
          case VARCHAR, NAME ->
              "VARCHAR upper(#)|VARCHAR left(#, 6)|VARCHAR split_part(#, ' ', 1)|VARCHAR coalesce(#, 'a')|VARCHAR nullif(#, 'BB')|VARCHAR concat(#, {VARCHAR})|CODE length(#)|BOOLEAN # LIKE '%a'|BOOLEAN # IN ('a', 'Aa', 'name 7')|AMOUNT CASE WHEN # = 'Aa' THEN {AMOUNT} ELSE 0 END|CODE CASE # WHEN 'a' THEN 1 WHEN 'BB' THEN 2 END";
          case CODE, QUANTITY ->
              "CODE # % 3|QUANTITY # + {CODE}|CODE # // 2|QUANTITY nullif(#, 1)|QUANTITY coalesce(#, -7)|AMOUNT # * {AMOUNT}|DOUBLE # / 4|VARCHAR CASE WHEN # = 1 THEN 'a' WHEN # BETWEEN 2 AND 4 THEN 'BB' ELSE 'b' END|BOOLEAN # < {QUANTITY}";
          case AMOUNT, DECIMAL ->
              "AMOUNT # - 0.30|AMOUNT # - {AMOUNT}|AMOUNT round(# * 0.19, 2)|AMOUNT abs(#)|AMOUNT greatest(#, 2.50)|DOUBLE floor(# / 100)";
          case EVENT_TIME ->
              "EVENT_TIME date_trunc('minute', #)|EVENT_TIME date_trunc('hour', #)|EVENT_TIME date_trunc('week', #)|EVENT_TIME time_bucket(INTERVAL 5 HOUR, #)|EVENT_TIME # - INTERVAL 1 HOUR|EVENT_TIME timezone('America/New_York', timezone('UTC', #))|DATE CAST(# AS DATE)|QUANTITY hour(#)|QUANTITY isodow(#)|DOUBLE floor(epoch(#) / 3600)";
          case TIMESTAMP, DATE ->
              "DATE CAST(# AS DATE)|TIMESTAMP date_trunc('month', #)|TIMESTAMP date_trunc('hour', #)|TIMESTAMP date_trunc('second', #)|CODE month(#)";
          case DOUBLE -> "DOUBLE -#|BOOLEAN # IS NULL";
          case BOOLEAN ->
              "BOOLEAN NOT #|BOOLEAN # OR {BOOLEAN}|CODE CAST(# AS INTEGER)|VARCHAR CASE WHEN # THEN {VARCHAR} ELSE {NAME} END";
          default -> "BOOLEAN # IS NULL";
        };
    List<String> call = Splitter.on(' ').limit(2).splitToList(chooseText(calls));
    String sql =
        OTHER_OPERAND
            .matcher(call.getLast())
            .replaceAll(
                match ->
                    Matcher.quoteReplacement(
                        findColumn(columns, GeneratedType.valueOf(match.group(1)))));
    return new Term(
        "(" + sql.replace("#", operand.sql) + ")", GeneratedType.valueOf(call.getFirst()));
  }

  private String generateTotalOrder(List<Term> columns) {
    List<Term> shuffled = new ArrayList<>(columns);
    Collections.shuffle(shuffled, random);
    return shuffled.stream()
        .map(column -> column.sql + chooseText("|| DESC| NULLS FIRST| DESC NULLS FIRST"))
        .collect(joining(", "));
  }

  /** Returns a column of {@code type}, or a constant if there is none. */
  private String findColumn(List<Term> columns, GeneratedType type) {
    List<Term> matching = columns.stream().filter(column -> column.type == type).toList();
    return matching.isEmpty()
        ? SqlLiterals.cast(SqlLiterals.render(type.chooseValue(random)), type.sql)
        : choose(matching).sql;
  }

  private List<Term> generateList(
      int minCount, int maxCount, Source input, Function<Source, Term> generator) {
    return new ArrayList<>(
        Stream.generate(() -> generator.apply(input))
            .limit(random.nextInt(minCount, maxCount + 1))
            .toList());
  }

  private boolean hasChance(int inverseProbability) {
    return random.nextInt(inverseProbability) == 0;
  }

  String chooseText(String alternatives) {
    return choose(Splitter.on('|').splitToList(alternatives));
  }

  <T> T choose(List<T> alternatives) {
    return alternatives.get(random.nextInt(alternatives.size()));
  }

  /** A discrete quantile has the {@code type} of its argument. */
  private Term generateAverage(GeneratedType type) {
    String call =
        chooseText(
            "avg(#)|avg(#)|avg(#)|mean(#)|avg(DISTINCT #)|quantile(#, 0.5)|median(#)|quantile_cont(#, 0.95)|quantile_disc(#, 0.3)");
    return new Term(call, call.matches("quantile(_disc)?\\(.*") ? type : GeneratedType.RATIO);
  }
}
