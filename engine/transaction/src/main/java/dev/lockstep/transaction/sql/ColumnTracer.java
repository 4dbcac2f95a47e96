package dev.lockstep.transaction.sql;

import static java.util.function.Predicate.not;

import com.google.common.primitives.Ints;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.sql.lexer.Token;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows column names through subqueries and CTEs, to find the computed ones. It reads tokens and
 * leaves syntax errors to DuckDB. A name that it cannot trace counts as copied.
 */
record ColumnTracer(Map<String, List<Output>> ctes, SourceDescriber describer, int depth) {
  /**
   * A column of the relation {@code qualifier}. Names are normalized, and empty if unknown. A star
   * stands for all names.
   */
  record Output(String qualifier, String name, boolean isComputed) {}

  /** Any number of a table's columns. */
  static final Output STORED_COLUMNS = new Output("", "*", false);

  /** DuckDB's name for a call or an operation without an alias. */
  private static final Pattern GENERATED_NAME = Pattern.compile("\\w*\\(.*\\)");

  private static final int MAX_DEPTH = 100;
  private static final String[] LATER_CLAUSES = {
    "WHERE", "GROUP", "HAVING", "WINDOW", "QUALIFY", "ORDER", "LIMIT", "OFFSET"
  };

  static ColumnTracer create(@Nullable SqlFragment withClause, SourceDescriber describer) {
    ColumnTracer tracer = new ColumnTracer(new HashMap<>(), describer, 0);
    if (withClause != null) {
      var _ = tracer.readCtes(withClause.tokens());
    }
    return tracer;
  }

  List<Output> traceQuery(List<Token> tokens, List<Output> outerColumns) {
    if (depth == MAX_DEPTH) {
      return List.of(STORED_COLUMNS);
    }
    ColumnTracer inner = new ColumnTracer(new HashMap<>(ctes), describer.openScope(), depth + 1);
    List<Token> body = isAt(tokens, 0, "WITH") ? inner.readCtes(tokens) : tokens;
    List<Output> outputs = List.of();
    for (List<Token> branch : split(body, "UNION", "EXCEPT", "INTERSECT")) {
      int start = 0;
      while (isAt(branch, start, "ALL", "DISTINCT", "BY", "NAME")) {
        start++;
      }
      boolean isByName = isAt(branch, start - 1, "NAME");
      outputs =
          mergeOutputs(outputs, inner.traceBranch(skip(branch, start), outerColumns), isByName);
    }
    return outputs;
  }

  /**
   * Returns the columns of the subqueries and CTEs of a FROM list, and one entry for its tables.
   */
  List<Output> traceRelations(List<Token> tokens, List<Output> outerColumns) {
    List<Output> columns = new ArrayList<>();
    for (List<Token> joined : split(tokens, ",", "JOIN")) {
      List<List<Token>> pivots = split(joined, "PIVOT", "UNPIVOT");
      List<Token> relation = skip(pivots.getFirst(), isAt(joined, 0, "LATERAL") ? 1 : 0);
      int end = findEnd(relation, 0);
      List<Output> outputs = List.of(STORED_COLUMNS);
      String alias = "";
      if (isAt(relation, 0, "(")) {
        outputs = traceQuery(getContent(relation, 0), concat(columns, outerColumns));
      } else if (!relation.isEmpty() && !isAt(relation, 1, ".", "(")) {
        alias = getName(relation.getFirst());
        outputs = ctes.getOrDefault(alias, outputs);
      }
      int aliasIndex = isAt(relation, end, "AS") ? end + 1 : end;
      if (aliasIndex < relation.size() && !startsJoin(relation, aliasIndex)) {
        alias = getName(relation.get(aliasIndex));
        outputs = renameOutputs(outputs, relation, aliasIndex + 1);
      }
      if (pivots.size() > 1) {
        List<Token> clause = pivots.get(1);
        int listIndex = isAt(clause, 1, "NULLS") ? 2 : 0;
        int nameIndex = findEnd(clause, listIndex);
        int keywordIndex = pivots.getFirst().size();
        outputs =
            isAt(joined, keywordIndex, "PIVOT")
                ? PivotColumns.tracePivot(
                    describer,
                    joined.subList(0, keywordIndex + 1 + nameIndex),
                    pivots.getFirst(),
                    outputs)
                : PivotColumns.traceUnpivotClause(this, getContent(clause, listIndex), outputs);
        nameIndex += isAt(clause, nameIndex, "AS") ? 1 : 0;
        alias =
            nameIndex < clause.size() && !startsJoin(clause, nameIndex)
                ? getName(clause.get(nameIndex))
                : "";
      }
      for (Output output : outputs) {
        columns.add(
            output.equals(STORED_COLUMNS)
                ? output
                : new Output(alias, output.name, output.isComputed));
      }
    }
    return columns;
  }

  /** Returns whether {@code value} computes something, or refers to a column that is computed. */
  boolean isComputed(List<Token> expression, List<Output> columns) {
    ValueParts parts = ValueParts.splitExpression(expression);
    return hasComputedOperand(parts.operands(), columns)
        || parts.subqueries().stream()
            .flatMap(query -> traceQuery(query, columns).stream())
            .anyMatch(Output::isComputed)
        || parts.containers().stream().anyMatch(elements -> areAllComputed(elements, columns));
  }

  /** Which field or element of a container is used is unknown, so it may be any copied one. */
  private boolean areAllComputed(List<List<Token>> elements, List<Output> columns) {
    ColumnTracer inner = new ColumnTracer(ctes, describer, depth + 1);
    return depth < MAX_DEPTH
        && elements.stream().allMatch(element -> inner.isComputed(element, columns));
  }

  private static boolean hasComputedOperand(List<Token> value, List<Output> columns) {
    if (ValueOrigins.hasComputation(value)) {
      return true;
    }
    for (int index = 0; index < value.size(); index++) {
      if (isAt(value, index, "#") && index + 1 < value.size()) {
        Integer position = Ints.tryParse(value.get(index + 1).text());
        List<Output> leading = columns.stream().takeWhile(not(STORED_COLUMNS::equals)).toList();
        if (position != null
            && position >= 1
            && position <= leading.size()
            && leading.get(position - 1).isComputed) {
          return true;
        }
      } else if (ValueOrigins.isColumn(value, index)) {
        String name = getName(value.get(index));
        List<Output> candidates = filterByQualifier(columns, value, index).toList();
        // A name before a dot is a relation, or else a struct.
        if (isAt(value, index + 1, ".")
            ? columns.stream().noneMatch(column -> column.qualifier.equals(name))
                && candidates.stream()
                    .anyMatch(column -> column.isComputed && column.name.equals(name))
            : isComputedName(name, candidates)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns whether {@code name} denotes a computed one of {@code columns}. */
  static boolean isComputedName(String name, List<Output> columns) {
    if (columns.stream().anyMatch(column -> column.name.equals(name))) {
      return columns.stream().anyMatch(column -> column.isComputed && column.name.equals(name));
    }
    return hideAmbiguousWildcards(columns).stream()
        .filter(Output::isComputed)
        .map(Output::name)
        .anyMatch(
            other ->
                other.equals("*") || (other.isEmpty() && GENERATED_NAME.matcher(name).matches()));
  }

  /**
   * Computed columns of unknown names come with one {@link #STORED_COLUMNS}. Beside a further one,
   * any name may be a table's, so they are matched only by position.
   */
  private static List<Output> hideAmbiguousWildcards(List<Output> columns) {
    Predicate<Output> isWildcard = column -> column.isComputed && column.name.equals("*");
    if (Collections.frequency(columns, STORED_COLUMNS)
        <= columns.stream().filter(isWildcard).count()) {
      return columns;
    }
    return columns.stream()
        .map(column -> isWildcard.test(column) ? new Output(column.qualifier, "", true) : column)
        .toList();
  }

  /** Returns {@code columns} in a form that is matched only by name. */
  static List<Output> hidePositions(List<Output> columns) {
    return concat(List.of(STORED_COLUMNS), concat(columns, List.of(STORED_COLUMNS)));
  }

  /** Adds the CTEs of the WITH clause that starts {@code tokens}, and returns what follows it. */
  private List<Token> readCtes(List<Token> tokens) {
    int nameIndex = isAt(tokens, 1, "RECURSIVE") ? 2 : 1;
    for (int index = nameIndex + 1; index < tokens.size(); index = findEnd(tokens, index)) {
      if (isAt(tokens, index, "(") && isAt(tokens, index - 1, "AS", "MATERIALIZED")) {
        List<Output> outputs = traceQuery(getContent(tokens, index), List.of());
        ctes.put(getName(tokens.get(nameIndex)), renameOutputs(outputs, tokens, nameIndex + 1));
        int end = findEnd(tokens, index);
        describer.addCte(tokens.subList(nameIndex, end), isAt(tokens, 1, "RECURSIVE"));
        if (!isAt(tokens, end, ",")) {
          return skip(tokens, end);
        }
        nameIndex = end + 1;
      }
    }
    return List.of();
  }

  private List<Output> traceBranch(List<Token> tokens, List<Output> outerColumns) {
    List<Token> query = split(tokens, LATER_CLAUSES).getFirst();
    if (isAt(query, 0, "VALUES")) {
      List<Output> outputs = List.of();
      for (List<Token> row : split(skip(query, 1), ",")) {
        outputs =
            mergeOutputs(outputs, traceItems(getContent(row, 0), List.of(), outerColumns), false);
      }
      List<Output> values = outputs;
      return IntStream.range(0, values.size())
          .mapToObj(index -> new Output("", "col" + index, values.get(index).isComputed))
          .toList();
    }
    if (isAt(query, 0, "PIVOT", "UNPIVOT")) {
      return PivotColumns.traceStatement(this, query, outerColumns);
    }
    if (!isAt(query, 0, "SELECT", "FROM")) {
      // A query or a join in parentheses.
      return traceRelations(query, outerColumns);
    }
    List<Output> columns = traceRelations(findClause(query, "FROM", "SELECT"), outerColumns);
    List<Token> items = findClause(query, "SELECT", "FROM");
    int start = isAt(items, 0, "DISTINCT", "ALL") ? 1 : 0;
    start = isAt(items, start, "ON") ? findEnd(items, start + 1) : start;
    return items.isEmpty() ? columns : traceItems(skip(items, start), columns, outerColumns);
  }

  List<Output> traceItems(List<Token> items, List<Output> columns, List<Output> outerColumns) {
    List<Output> outputs = new ArrayList<>();
    List<Output> visibleColumns = new ArrayList<>(concat(columns, outerColumns));
    for (List<Token> item : split(items, ",")) {
      int starIndex = isAt(item, 1, ".") ? 2 : 0;
      if (isAt(item, starIndex, "*")) {
        outputs.addAll(expandStar(item, starIndex, columns));
      } else if (findColumnsCall(item) >= 0) {
        outputs.addAll(expandColumnsCall(item, columns));
      } else if (!item.isEmpty()) {
        Token name = isAt(item, 1, ":") ? item.getFirst() : item.getLast();
        Output output =
            new Output(
                "", name.isIdentifier() ? getName(name) : "", isComputed(item, visibleColumns));
        outputs.add(output);
        // A later item can refer to this one.
        visibleColumns.add(output);
      }
    }
    return hideAmbiguousWildcards(outputs);
  }

  /** Returns the index of a {@code COLUMNS(...)} that precedes any subquery, or -1. */
  private static int findColumnsCall(List<Token> item) {
    return IntStream.range(0, item.size())
        .takeWhile(index -> !isAt(item, index, "SELECT", "FROM"))
        .filter(index -> isAt(item, index, "COLUMNS") && isAt(item, index + 1, "("))
        .findFirst()
        .orElse(-1);
  }

  private List<Output> expandColumnsCall(List<Token> item, List<Output> columns) {
    int index = findColumnsCall(item);
    List<Token> expression = new ArrayList<>(item.subList(0, index + 1));
    expression.addAll(skip(item, findEnd(item, index + 1)));
    if (ValueOrigins.hasComputation(expression)) {
      return List.of(new Output("", "*", true), STORED_COLUMNS);
    }
    List<Token> selector = getContent(item, index + 1);
    return isAt(selector, 0, "*") ? expandStar(selector, 0, columns) : hidePositions(columns);
  }

  private List<Output> expandStar(List<Token> item, int starIndex, List<Output> columns) {
    List<Output> outputs = new ArrayList<>(filterByQualifier(columns, item, starIndex).toList());
    for (int index = starIndex + 1; index < item.size(); index = findEnd(item, index + 1)) {
      List<Token> list =
          isAt(item, index + 1, "(") ? getContent(item, index + 1) : skip(item, index + 1);
      for (Output listed : traceItems(list, columns, List.of())) {
        int position = outputs.stream().map(Output::name).toList().indexOf(listed.name);
        if (isAt(item, index, "EXCLUDE")) {
          outputs.removeIf(output -> output.name.equals(listed.name));
        } else if (position >= 0) {
          outputs.set(position, listed);
        } else {
          outputs.addAll(List.of(listed, STORED_COLUMNS));
        }
      }
    }
    return outputs;
  }

  /** Keeps the columns that the name at {@code index} of {@code tokens} can refer to. */
  private static Stream<Output> filterByQualifier(
      List<Output> columns, List<Token> tokens, int index) {
    if (index < 2 || !isAt(tokens, index - 1, ".")) {
      return columns.stream();
    }
    String qualifier = getName(tokens.get(index - 2));
    boolean isTraced = columns.stream().anyMatch(column -> column.qualifier.equals(qualifier));
    return columns.stream().filter(column -> column.qualifier.equals(isTraced ? qualifier : ""));
  }

  private static List<Output> mergeOutputs(
      List<Output> first, List<Output> second, boolean isByName) {
    // With one entry for stored columns at the same index, the other entries align too.
    int storedIndex = first.indexOf(STORED_COLUMNS);
    if (isByName
        || first.size() != second.size()
        || storedIndex != first.lastIndexOf(STORED_COLUMNS)
        || storedIndex != second.indexOf(STORED_COLUMNS)
        || storedIndex != second.lastIndexOf(STORED_COLUMNS)) {
      return first.isEmpty() || isByName
          ? concat(first, second)
          : first.contains(STORED_COLUMNS) ? second : first;
    }
    return IntStream.range(0, first.size())
        .mapToObj(
            index ->
                new Output(
                    "",
                    first.get(index).name,
                    first.get(index).isComputed || second.get(index).isComputed))
        .toList();
  }

  /** Applies the list of column names at {@code listIndex} of {@code tokens}, if there is one. */
  private static List<Output> renameOutputs(
      List<Output> outputs, List<Token> tokens, int listIndex) {
    if (!isAt(tokens, listIndex, "(") || outputs.contains(STORED_COLUMNS)) {
      return outputs;
    }
    List<Token> names = getContent(tokens, listIndex).stream().filter(Token::isIdentifier).toList();
    return IntStream.range(0, outputs.size())
        .mapToObj(
            index ->
                index < names.size()
                    ? new Output("", getName(names.get(index)), outputs.get(index).isComputed)
                    : outputs.get(index))
        .toList();
  }

  private static boolean startsJoin(List<Token> tokens, int index) {
    return !tokens.get(index).isIdentifier()
        || isAt(
            tokens,
            index,
            "ON",
            "USING",
            "INNER",
            "LEFT",
            "RIGHT",
            "FULL",
            "CROSS",
            "NATURAL",
            "ASOF",
            "SEMI",
            "ANTI",
            "POSITIONAL");
  }

  static List<Token> findClause(List<Token> query, String keyword, String nextKeyword) {
    List<List<Token>> parts = split(query, keyword);
    return parts.size() < 2 ? List.of() : split(parts.get(1), nextKeyword).getFirst();
  }

  /** Splits at the separators outside of brackets. */
  static List<List<Token>> split(List<Token> tokens, String... separators) {
    List<List<Token>> parts = new ArrayList<>();
    int start = 0;
    for (int index = 0; index < tokens.size(); index = findEnd(tokens, index)) {
      boolean isOperand =
          isAt(tokens, index - 1, ".", "AS", "WITHIN")
              || (isAt(tokens, index, "FROM") && isAt(tokens, index - 1, "DISTINCT"));
      if (isAt(tokens, index, separators) && !isOperand) {
        parts.add(tokens.subList(start, index));
        start = index + 1;
      }
    }
    parts.add(skip(tokens, start));
    return parts;
  }

  /** Returns the index after the token, or the bracketed group, at {@code startIndex}. */
  static int findEnd(List<Token> tokens, int startIndex) {
    int index = startIndex;
    for (int nesting = 0; index < tokens.size() && (index == startIndex || nesting > 0); index++) {
      nesting += tokens.get(index).getNestingChange();
    }
    return index;
  }

  static List<Token> getContent(List<Token> tokens, int bracketIndex) {
    int end = findEnd(tokens, bracketIndex) - 1;
    return end > bracketIndex ? tokens.subList(bracketIndex + 1, end) : List.of();
  }

  static List<Token> skip(List<Token> tokens, int count) {
    return tokens.subList(Math.min(count, tokens.size()), tokens.size());
  }

  static boolean isAt(List<Token> tokens, int index, String... texts) {
    return index >= 0
        && index < tokens.size()
        && Stream.of(texts).anyMatch(tokens.get(index)::matches);
  }

  static String getName(Token token) {
    return Identifiers.normalize(token.getUnquotedText());
  }

  static List<Output> concat(List<Output> first, List<Output> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
