package dev.lockstep.sql.postgres.scope;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.function.FunctionRules;
import dev.lockstep.sql.postgres.parser.Cursor;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Keeps DuckDB from computing an expression of one query level from the wrong grouping key. DuckDB
 * matches keys by their translation, and that of {@code price / 2} contains that of {@code
 * price::text}. This matters only if the keys can be NULL in different rows.
 */
public final class GroupingSets {
  private static final Pattern QUALIFIER = Pattern.compile("\"[^\"]*\"\\.");
  private static final Set<String> CAST_SYNTAX = Set.of("(", ")", "::", "cast", "as", ".");
  static final Pattern COLUMN = Pattern.compile("(\"[^\"]*\"\\.)*+\"([^\"]*)\"");
  private static final Map<String, String> TYPE_SYNONYMS =
      Map.of(
          "int",
          "integer",
          "int4",
          "integer",
          "int8",
          "bigint",
          "int2",
          "smallint",
          "decimal",
          "numeric",
          "bool",
          "boolean");

  /**
   * The translation of the tokens from {@code start} to before {@code end}. The column of a star
   * has none.
   */
  private record Part(int start, int end, Expression value) {
    boolean contains(Part other) {
      return start <= other.start && other.end <= end;
    }

    String getSql() {
      return removeQualifiers(value.getSql());
    }
  }

  /** {@code readsKey} tests whether it reads an outer column that the SQL of a key has. */
  private record Subquery(int start, int end, Query query, Predicate<String> readsKey) {
    Part toPart() {
      return new Part(start, end, Expression.of(query.render(), SqlType.OPAQUE));
    }
  }

  private final MergedColumns mergedColumns = new MergedColumns();
  private final List<Subquery> subqueries = new ArrayList<>();
  private final List<Part> parts = new ArrayList<>();
  private final List<Part> outputs = new ArrayList<>();
  private final Map<Part, String> spellings = new LinkedHashMap<>();
  private final Set<Part> keys = spellings.keySet();
  private final List<Expression> constantKeys = new ArrayList<>();
  private boolean isRecording;
  private boolean hasSeveralSets;

  /** Runs {@code reader} for a clause that is evaluated after the grouping. */
  public <T> T recordClause(Supplier<T> reader) {
    isRecording = true;
    T result = reader.get();
    isRecording = false;
    return result;
  }

  public void addPart(int start, int end, Expression value) {
    if (isRecording) {
      parts.add(new Part(start, end, value));
    }
  }

  public void addSubquery(int start, int end, Query query, Predicate<String> readsKey) {
    if (isRecording) {
      subqueries.add(new Subquery(start, end, query, readsKey));
    }
  }

  public MergedColumns getMergedColumns() {
    return mergedColumns;
  }

  public void addOutput(int start, int end, Expression value) {
    outputs.add(new Part(start, end, value));
  }

  /**
   * Returns the SQL for {@code key}, which ends at the cursor. DuckDB would take a column's name,
   * qualified name, alias and position for different keys, so the first spelling replaces the
   * others.
   *
   * @param output the item that {@code key} names, by its position or alias
   * @param isMerged whether a name can differ from its qualified form, as after USING
   */
  public String addKey(
      Cursor cursor,
      int start,
      Expression key,
      Optional<Expression> output,
      Predicate<String> isMerged) {
    Part part =
        output
            .map(
                value ->
                    outputs.stream()
                        .filter(item -> item.value.equals(value))
                        .findFirst()
                        .orElse(new Part(start, start, value)))
            .orElse(new Part(start, cursor.getPosition(), key));
    BiPredicate<Part, Part> isEqual =
        (left, right) -> isSame(cursor, left, right) && hasSameColumns(left, right, isMerged);
    // An expression means the first equal output. A later one is a key of its own.
    Predicate<Part> isRepeated =
        item ->
            outputs.subList(0, Math.max(outputs.indexOf(item), 0)).stream()
                .anyMatch(earlier -> isEqual.test(earlier, item));
    String spelling =
        !hasSeveralSets
            ? key.getSql()
            : keys.stream()
                .filter(other -> isEqual.test(part, other))
                .filter(
                    other ->
                        other.equals(part) || !(isRepeated.test(part) || isRepeated.test(other)))
                .findFirst()
                .map(spellings::get)
                .orElse(key.getSql());
    spellings.put(part, spelling);
    if (hasSeveralSets
        && output.isPresent()
        && part.value.isConstant()
        && spelling.equals(key.getSql())) {
      constantKeys.add(part.value);
    }
    return spelling;
  }

  /** DuckDB would read every literal that equals such an output from its key, which can be NULL. */
  public boolean isConstantKey(Expression output) {
    return constantKeys.contains(output);
  }

  /** {@code left} and {@code right} must be equal without their qualifiers. */
  private boolean hasSameColumns(Part left, Part right, Predicate<String> isMerged) {
    return Streams.zip(
            COLUMN.matcher(left.value.getSql()).results(),
            COLUMN.matcher(right.value.getSql()).results(),
            (first, second) ->
                first.group().equals(second.group())
                    || ((first.group(1) == null || second.group(1) == null)
                        && !isMerged.test(requireNonNull(first.group(2))))
                    || mergedColumns.isSource(first.group(), second.group())
                    || mergedColumns.isSource(second.group(), first.group()))
        .allMatch(Boolean::booleanValue);
  }

  public void markSeveralSets() {
    hasSeveralSets = true;
  }

  public void checkKeys(Cursor cursor) {
    if (!hasSeveralSets) {
      return;
    }
    mergedColumns.checkKeys(
        keys.stream().map(key -> key.value.getSql()).toList(),
        Lists.transform(parts, part -> part.value.getSql()));
    // Only a key that is computed from another one leaves two ways to compute an expression.
    List<Part> derivedKeys =
        keys.stream()
            .filter(key -> keys.stream().anyMatch(other -> isDerived(cursor, key, other)))
            .toList();
    if (derivedKeys.isEmpty()) {
      return;
    }
    List<Part> groupValues =
        parts.stream()
            .filter(
                part ->
                    isAggregate(cursor, part)
                        || keys.stream().anyMatch(key -> isSame(cursor, key, part)))
            .toList();
    for (Part key : derivedKeys) {
      List<Part> safeParts =
          Stream.concat(
                  subqueries.stream()
                      .filter(subquery -> !subquery.readsKey.test(key.getSql()))
                      .map(Subquery::toPart),
                  groupValues.stream())
              .toList();
      if (keys.stream()
              .anyMatch(other -> other.getSql().equals(key.getSql()) && !isSame(cursor, key, other))
          || parts.stream().anyMatch(part -> hasGeneratedKey(part, key, safeParts))) {
        throw DialectException.createUnsupported(
            "this expression beside grouping sets of both a value and its conversion",
            "compute the keys in a subquery");
      }
    }
  }

  /** Qualifiers do not matter for a match. */
  private static String removeQualifiers(String sql) {
    return QUALIFIER.matcher(sql).replaceAll("");
  }

  private static boolean isDerived(Cursor cursor, Part key, Part other) {
    return key.getSql().contains(other.getSql()) && !isSame(cursor, key, other);
  }

  /** Returns whether the translation of {@code part} has {@code key}, and its source does not. */
  private static boolean hasGeneratedKey(Part part, Part key, List<Part> safeParts) {
    if (safeParts.stream().anyMatch(value -> value.contains(part))) {
      return false;
    }
    String sql = part.getSql();
    for (Part value : safeParts) {
      if (part.contains(value) && value.getSql().contains(key.getSql())) {
        sql = sql.replace(removeQualifiers(value.value.getBareSql()), "");
      }
    }
    return sql.contains(key.getSql());
  }

  private static boolean isAggregate(Cursor cursor, Part part) {
    int distance = part.start - cursor.getPosition();
    return FunctionRules.isAggregate(cursor.peekKeyword(distance))
        && cursor.peekKeyword(distance + 1).equals("(")
        && endsWithCall(cursor, part);
  }

  /** Returns whether only WITHIN GROUP and FILTER follow the call that starts {@code part}. */
  private static boolean endsWithCall(Cursor cursor, Part part) {
    int position = cursor.getPosition();
    cursor.setPosition(part.start + 1);
    do {
      cursor.skipItem();
    } while (cursor.accept("within", "group") || cursor.accept("filter"));
    boolean isAtEnd = cursor.getPosition() == part.end;
    cursor.setPosition(position);
    return isAtEnd;
  }

  private static boolean isSame(Cursor cursor, Part left, Part right) {
    return left.getSql().equals(right.getSql())
        && (left.start == left.end
            || right.start == right.end
            || listWords(cursor, left).equals(listWords(cursor, right)));
  }

  /**
   * Returns the sorted words of the source without qualifiers, parentheses and the syntax of casts.
   */
  private static List<String> listWords(Cursor cursor, Part part) {
    return IntStream.range(part.start - cursor.getPosition(), part.end - cursor.getPosition())
        .filter(distance -> !CAST_SYNTAX.contains(cursor.peekKeyword(distance)))
        .filter(distance -> !cursor.peekKeyword(distance + 1).equals("."))
        .mapToObj(
            distance -> Ascii.toLowerCase(cursor.peekToken(distance).text()).replace("\"", ""))
        .map(word -> TYPE_SYNONYMS.getOrDefault(word, word))
        .sorted()
        .toList();
  }
}
