package dev.lockstep.sql.postgres.parser;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import dev.lockstep.sql.lexer.Token;
import dev.lockstep.sql.postgres.Context;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.cast.Casts;
import dev.lockstep.sql.postgres.cast.RowValues;
import dev.lockstep.sql.postgres.cast.Scales;
import dev.lockstep.sql.postgres.operator.Comparisons;
import dev.lockstep.sql.postgres.scope.ItemExpansion;
import dev.lockstep.sql.postgres.scope.MergedColumns;
import dev.lockstep.sql.postgres.scope.Query;
import dev.lockstep.sql.postgres.scope.Scope;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Translates one SELECT, without ORDER BY and LIMIT. */
final class SelectParser {
  /** An item of the select list. {@code expansion} has the columns of a star, and is else null. */
  private record Item(Expression value, @Nullable Supplier<List<Expression>> expansion) {}

  private final Cursor cursor;
  private final Context context;
  private final Scope scope;
  private final ExpressionParser expressions;
  private final KeyParser keys;
  private final List<Expression> setValues = new ArrayList<>();
  private final Set<String> groupKeySqls = new HashSet<>();
  private List<Item> items = List.of();

  SelectParser(Cursor cursor, Context context, Scope scope) {
    this.cursor = cursor;
    this.context = context;
    this.scope = scope;
    this.expressions = new ExpressionParser(cursor, context, scope);
    this.keys = new KeyParser(cursor, scope, expressions);
  }

  Query readSelect() {
    String from = readFrom();
    if (!from.isEmpty() && !cursor.isAt("select")) {
      Supplier<List<Expression>> inputColumns = scope.getInputColumns();
      recordStar(inputColumns);
      String sql = "SELECT " + renderEngineStar("*", inputColumns) + from + readClauses();
      return new Query(_ -> sql, inputColumns, false);
    }
    cursor.expect("select");
    int listStart = cursor.getPosition();
    skipSelectList();
    int listEnd = cursor.getPosition();
    from = from.isEmpty() ? readFrom() : from;
    int fromEnd = cursor.getPosition();
    cursor.copyUntil(Set.of("group", "union", "intersect", "except"));
    if (cursor.accept("group", "by")) {
      scope.getBranchGuards().scanGroupKeys(cursor);
    }
    cursor.setPosition(listStart);
    scope.setQualifiedNames(context.getQualifiedNames(listStart));
    if (cursor.accept("distinct", "on")) {
      cursor.skipItem();
    } else if (!cursor.accept("all")) {
      cursor.accept("distinct");
    }
    boolean isEmptyInExists =
        listStart == listEnd && listStart > 2 && cursor.peekKeyword(-3).equals("exists");
    items =
        isEmptyInExists
            ? List.of(new Item(Expression.ofInteger(1), null))
            : cursor.readList(this::readItems).stream().flatMap(List::stream).toList();
    if (cursor.getPosition() != listEnd) {
      throw cursor.createSyntaxError();
    }
    scope.setSelectList(items.stream().map(Item::value).toList());
    // DISTINCT ON can name the items that follow it.
    cursor.setPosition(listStart);
    String prefix = "SELECT" + scope.getGroupingSets().recordClause(this::readQuantifier) + " ";
    if (prefix.equals("SELECT DISTINCT ")) {
      listOutputs().forEach(Comparisons::checkGroupable);
    }
    cursor.setPosition(fromEnd);
    String clauses = readClauses();
    scope.getGroupingSets().checkKeys(cursor);
    return createQuery(prefix, from + clauses);
  }

  /** Returns the query that has the items between {@code prefix} and {@code suffix}. */
  private Query createQuery(String prefix, String suffix) {
    BiFunction<String, List<Item>, Query> factory =
        (start, list) ->
            new Query(
                conversion ->
                    start
                        + renderItems(list, conversion, scope.getGroupingSets()::isConstantKey)
                        + suffix,
                () -> listValues(list),
                false);
    Query query = factory.apply(prefix, items);
    return new Query(
        query.renderer(),
        query.outputs(),
        false,
        new Query.ScaleOutputs(
            index -> Scales.isKnown(context, query.outputs().get().get(index)),
            indexes -> factory.apply(excludeScales(prefix), appendScaleItems(indexes))));
  }

  /** Equal numbers can differ in scale. DISTINCT keeps any one of them, as in PostgreSQL. */
  private String excludeScales(String prefix) {
    return prefix.equals("SELECT DISTINCT ")
        ? IntStream.rangeClosed(1, listOutputs().size())
            .mapToObj(Integer::toString)
            .collect(joining(", ", "SELECT DISTINCT ON (", ") "))
        : prefix;
  }

  private List<Item> appendScaleItems(List<Integer> indexes) {
    List<Item> allItems = new ArrayList<>(items);
    Scales.listScaleOutputs(context, listOutputs(), indexes)
        .forEach(scale -> allItems.add(new Item(scale, null)));
    return allItems;
  }

  private List<Expression> listOutputs() {
    return listValues(items);
  }

  private static List<Expression> listValues(List<Item> items) {
    return items.stream()
        .flatMap(
            item ->
                item.expansion() == null
                    ? Stream.of(item.value())
                    : item.expansion().get().stream())
        .toList();
  }

  /** Reads the name after TABLE. */
  Query readTable() {
    FromParser.Source source = new FromParser(cursor, context, scope).readSources();
    recordStar(source.columns());
    String list =
        context.isInView() || scope.hasHiddenColumns()
            ? Expression.joinSql(source.columns().get())
            : "*";
    items = List.of(new Item(Expression.of(list, SqlType.OPAQUE), source.columns()));
    return createQuery("SELECT ", " FROM " + source.sql());
  }

  private void skipSelectList() {
    cursor.accept("distinct", "on");
    while (!cursor.isAtEnd()
        && !cursor.isAt(")")
        && !cursor.isAtAny(QueryParser.CLAUSE_KEYWORDS)
        && !cursor.isAt("with", "no")
        && !cursor.isAt("with", "data")) {
      // The token after each of these can be a keyword that starts no clause.
      if (cursor.isAt("as")
          || cursor.isAt(".")
          || cursor.isAt("distinct", "from")
          || cursor.isAt("within", "group")) {
        cursor.skipItem();
      }
      cursor.skipItem();
    }
    if (cursor.isAt("into")) {
      throw DialectException.createUnsupported("SELECT INTO", "write CREATE TABLE AS");
    }
  }

  private String readFrom() {
    if (!cursor.accept("from")) {
      return "";
    }
    FromParser.Source source = new FromParser(cursor, context, scope).readSources();
    scope.setInputColumns(source.columns());
    return " FROM " + source.sql();
  }

  private String readQuantifier() {
    if (cursor.accept("distinct", "on", "(")) {
      int setFunctionCount = scope.getCallCounts().getSetFunctionCount();
      List<Expression> distinctKeys =
          cursor.readListUntil(
              ")", () -> keys.readSortKey(listOutputs(), /* needsPosition= */ false));
      // Unless a key returns a set, PostgreSQL expands sets after DISTINCT ON, and DuckDB before.
      if (!setValues.isEmpty()
          && scope.getCallCounts().getSetFunctionCount() == setFunctionCount
          && distinctKeys.stream()
              .flatMap(key -> Query.findOutput(listOutputs(), key).stream())
              .noneMatch(setValues::contains)) {
        throw DialectException.createUnsupported(
            "DISTINCT ON with a set-returning function in the select list",
            "call the function in an outer query");
      }
      return " DISTINCT ON (" + Expression.joinSql(distinctKeys) + ")";
    }
    return cursor.accept("all") ? "" : cursor.copyOptional("distinct");
  }

  /** Reads an item of the select list, which DuckDB's syntax can expand to several. */
  private List<Item> readItems() {
    StarParser stars = new StarParser(cursor, context, scope);
    int distance = stars.findStarDistance();
    if (distance < 0 || (distance > 0 && cursor.peekKeyword(distance + 1).equals("is"))) {
      return readValues(stars).stream().map(value -> new Item(value, null)).toList();
    }
    Optional<Supplier<List<Expression>>> columns = stars.findRelationColumns(distance);
    List<Item> expanded =
        columns.isPresent() && !stars.hasModifier(distance)
            ? List.of(readStar(distance, columns.get()))
            : stars.readStar().stream().map(column -> new Item(column, null)).toList();
    expanded.forEach(item -> context.chargeText(item.value()));
    return expanded;
  }

  private List<Expression> readValues(StarParser stars) {
    String alias = null;
    if (cursor.isAtName() && cursor.peekKeyword(1).equals(":")) {
      alias = cursor.readName();
      cursor.expect(":");
    }
    int setFunctionCount = scope.getCallCounts().getSetFunctionCount();
    ItemExpansion expansion = new ItemExpansion(cursor);
    int start = cursor.getPosition();
    List<Expression> values =
        expansion.readValues(scope, () -> scope.getGroupingSets().recordClause(this::readValue));
    int end = cursor.getPosition();
    if (cursor.accept("as") || cursor.isAtName()) {
      alias =
          cursor.peekToken(0).kind() == Token.Kind.STRING
              ? cursor.readToken().getUnquotedText()
              : cursor.readName();
    }
    List<String> names = listNames(stars, expansion, alias);
    for (int index = 0; index < names.size(); index++) {
      values.set(index, values.get(index).withAlias(names.get(index)));
    }
    values.forEach(value -> scope.getGroupingSets().addOutput(start, end, value));
    if (alias != null) {
      values.forEach(scope::addAlias);
    }
    if (scope.getCallCounts().getSetFunctionCount() > setFunctionCount) {
      setValues.addAll(values);
    }
    return values;
  }

  private Expression readValue() {
    Expression value = expressions.readExpression();
    RowValues.checkColumn(context, value);
    return value;
  }

  /** Returns the names of an item's values, or none if its only value keeps its label. */
  private static List<String> listNames(
      StarParser stars, ItemExpansion expansion, @Nullable String alias) {
    List<Expression> columns = expansion.getColumns();
    if (alias == null) {
      return Lists.transform(columns, Expression::getLabel);
    }
    if (columns.isEmpty() || !alias.contains("\\")) {
      return Collections.nCopies(Math.max(1, columns.size()), alias);
    }
    // The alias refers to the groups of the pattern of COLUMNS.
    List<String> names =
        stars.listNames(expansion.getSourceSql() + " AS " + Cursor.quoteName(alias));
    if (names.size() != columns.size()) {
      throw Scope.createAmbiguityError("column", alias);
    }
    return names;
  }

  private Item readStar(int distance, Supplier<List<Expression>> columns) {
    int start = cursor.getPosition();
    cursor.setPosition(start + distance + 1);
    recordStar(columns);
    // A view keeps the columns that it has at its creation.
    boolean needsList =
        ((distance == 0 && scope.hasMergedColumns())
                || context.isInView()
                || scope.hasHiddenColumns())
            && !columns.get().contains(Scope.OPAQUE_COLUMNS);
    String sql =
        needsList
            ? renderColumns(columns.get())
            : renderEngineStar(cursor.copyFrom(start).strip(), columns);
    return new Item(Expression.of(sql, SqlType.OPAQUE), columns);
  }

  /** Only a view omits unused columns. */
  private void recordStar(Supplier<List<Expression>> columns) {
    if (context.isInView()) {
      columns.get().forEach(column -> context.getColumnUsage().addReference(column.getSql()));
    }
  }

  /** An outer query renames repeated columns by position, which {@code star} may not preserve. */
  private String renderEngineStar(String star, Supplier<List<Expression>> columns) {
    return (scope.hasHiddenColumns()
                || ((context.isInView() || scope.hasMergedColumns())
                    && !hasDistinctNames(columns.get())))
            && !columns.get().contains(Scope.OPAQUE_COLUMNS)
        ? renderColumns(columns.get())
        : star;
  }

  private static String renderColumns(List<Expression> columns) {
    return renderItems(
        Lists.transform(columns, column -> new Item(column, null)),
        Query.Conversion.NONE,
        _ -> false);
  }

  private static boolean hasDistinctNames(List<Expression> columns) {
    return columns.stream().map(column -> Ascii.toLowerCase(column.getLabel())).distinct().count()
        == columns.size();
  }

  private static String renderItems(
      List<Item> items, Query.Conversion conversion, Predicate<Expression> isConstantKey) {
    List<String> parts = new ArrayList<>();
    int index = 0;
    for (Item item : items) {
      if (item.expansion() != null) {
        parts.add(item.value().getSql());
        index += conversion.equals(Query.Conversion.NONE) ? 0 : item.expansion().get().size();
        continue;
      }
      Expression value = conversion.convertValue(index++, item.value());
      // PostgreSQL gives such a column the type text, and DuckDB the type INTEGER.
      boolean isUntypedNull =
          conversion.equals(Query.Conversion.NONE)
              && value.getSql().equals(Expression.NULL.getSql());
      String sql = (isUntypedNull ? Casts.renderCast(value, SqlType.TEXT) : value).getSql();
      if (isConstantKey.test(item.value())) {
        sql = "CASE WHEN true THEN " + sql + " END";
      }
      String label = Cursor.quoteName(item.value().getLabel());
      // A column keeps the letter case that it is stored with.
      parts.add(sql.startsWith("\"") && sql.endsWith(label) ? sql : sql + " AS " + label);
    }
    return String.join(", ", parts);
  }

  private String readClauses() {
    StringBuilder sql =
        new StringBuilder(
            scope
                .getBranchGuards()
                .readBeforeGrouping(() -> expressions.readOptionalCondition("where")));
    if (cursor.accept("group", "by")) {
      if (cursor.isAt("all")) {
        context.getColumnUsage().markImplicitColumns();
      }
      sql.append(" GROUP BY ")
          .append(
              cursor.accept("all")
                  ? "ALL"
                  : String.join(", ", cursor.readList(this::readGroupingElement)));
      if (scope.getBranchGuards().isAfterSingleGrouping()) {
        MergedColumns.listSideKeys(scope, context, groupKeySqls)
            .forEach(key -> sql.append(", ").append(key));
      }
    }
    sql.append(scope.getGroupingSets().recordClause(this::readGroupedClauses));
    if (cursor.isAt("using", "sample")) {
      sql.append(cursor.copyUntil(QueryParser.CLAUSE_KEYWORDS));
    }
    return sql.toString();
  }

  private String readGroupedClauses() {
    scope.setInHaving(true);
    StringBuilder sql = new StringBuilder(expressions.readOptionalCondition("having"));
    scope.setInHaving(false);
    if (cursor.accept("window")) {
      sql.append(" WINDOW ").append(String.join(", ", cursor.readList(this::readWindowDefinition)));
    }
    return sql + expressions.readOptionalCondition("qualify");
  }

  private String readWindowDefinition() {
    String name = cursor.readName();
    cursor.expect("as");
    return Cursor.quoteName(name) + " AS " + expressions.readWindow();
  }

  private String readGroupingElement() {
    if (cursor.isAt("grouping", "sets", "(")
        || cursor.isAt("rollup", "(")
        || cursor.isAt("cube", "(")
        || cursor.isAt("(", ")")) {
      scope.getGroupingSets().markSeveralSets();
      if (scope.hasMergedColumns()) {
        context.getColumnUsage().requestMaxLengths();
      }
      String keywords = cursor.copyUntil(Set.of("("));
      cursor.expect("(");
      return keywords
          + "("
          + String.join(
              ", ", cursor.readListUntil(")", () -> cursor.readNested(this::readGroupingElement)))
          + ")";
    }
    if (isAtKeyList()) {
      cursor.expect("(");
      List<String> elements =
          cursor.readListUntil(")", () -> cursor.readNested(this::readGroupingElement));
      return "(" + String.join(", ", elements) + ")";
    }
    int start = cursor.getPosition();
    Expression key = keys.readGroupKey(listOutputs());
    (key.isRow() ? key.getElements() : List.of(key)).forEach(this::recordGroupKey);
    if (key.isRow()) {
      return "(" + Expression.joinSql(key.getElements()) + ")";
    }
    boolean isInputColumn =
        key.getSql().startsWith("\"") && !scope.listLocalColumns(key.getLabel()).isEmpty();
    Optional<Expression> output =
        isInputColumn ? Optional.empty() : Query.findOutput(listOutputs(), key);
    groupKeySqls.add(output.orElse(key).getSql());
    return scope
        .getGroupingSets()
        .addKey(
            cursor,
            start,
            key,
            output,
            name -> scope.hasMergedColumns() && scope.listLocalColumns(name).size() != 1);
  }

  /** Returns whether {@code (key, key, ...)} is a whole grouping element. */
  private boolean isAtKeyList() {
    int start = cursor.getPosition();
    boolean isList = false;
    if (cursor.accept("(") && !new QueryParser(cursor, context).isAtQuery()) {
      cursor.copyUntil(Set.of(","));
      boolean hasComma = cursor.isAt(",");
      cursor.setPosition(start);
      cursor.skipItem();
      isList = hasComma && expressions.isAtExpressionEnd();
    }
    cursor.setPosition(start);
    return isList;
  }

  /** {@code key} can be the position or the name of an item. */
  private void recordGroupKey(Expression key) {
    context.addGroupKey(key);
    Optional<Expression> output = Query.findOutput(listOutputs(), key);
    output.ifPresent(context::addGroupKey);
    Comparisons.checkGroupable(output.orElse(key));
  }
}
