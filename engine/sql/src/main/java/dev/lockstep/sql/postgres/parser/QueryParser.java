package dev.lockstep.sql.postgres.parser;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.lockstep.sql.lexer.Token;
import dev.lockstep.sql.postgres.Call;
import dev.lockstep.sql.postgres.Context;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SortKey;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.cast.Coercions;
import dev.lockstep.sql.postgres.cast.Numerics;
import dev.lockstep.sql.postgres.cast.OidAliases;
import dev.lockstep.sql.postgres.cast.RowValues;
import dev.lockstep.sql.postgres.operator.Comparisons;
import dev.lockstep.sql.postgres.operator.FloatArithmetic;
import dev.lockstep.sql.postgres.scope.ColumnLists;
import dev.lockstep.sql.postgres.scope.GroupingSets;
import dev.lockstep.sql.postgres.scope.Query;
import dev.lockstep.sql.postgres.scope.Relation;
import dev.lockstep.sql.postgres.scope.Scope;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** Translates queries: WITH, set operations, SELECT and VALUES. */
public final class QueryParser {
  /** The keywords that end a select list or a FROM clause. */
  public static final Set<String> CLAUSE_KEYWORDS =
      Set.of(
          "from",
          "where",
          "group",
          "having",
          "window",
          "qualify",
          "order",
          "limit",
          "offset",
          "fetch",
          "for",
          "union",
          "intersect",
          "except",
          "into",
          "on",
          "returning",
          "select");

  private static final Set<String> QUERY_KEYWORDS =
      Set.of("select", "with", "values", "table", "from");
  private static final Set<String> ENGINE_QUERY_KEYWORDS =
      Set.of(
          "pivot",
          "unpivot",
          "pivot_wider",
          "pivot_longer",
          "describe",
          "desc",
          "summarize",
          "show");

  /** A query with the scope in which its ORDER BY resolves names. */
  private record ScopedQuery(Query query, Scope scope) {}

  private final Cursor cursor;
  private final Context context;
  private boolean isInArray;

  public QueryParser(Cursor cursor, Context context) {
    this.cursor = cursor;
    this.context = context;
  }

  /** Returns whether a query starts here, and not an expression or a join that starts with one. */
  public boolean isAtQuery() {
    if (!cursor.isAt("(")) {
      return cursor.isAt("values")
          ? cursor.isAt("values", "(")
          : cursor.isAtAny(QUERY_KEYWORDS) || cursor.isAtAny(ENGINE_QUERY_KEYWORDS);
    }
    int start = cursor.getPosition();
    cursor.expect("(");
    boolean isQuery = cursor.readNested(this::isAtQuery);
    cursor.setPosition(start);
    if (isQuery) {
      cursor.skipItem();
      isQuery = cursor.isAtEnd() || cursor.isAt(")") || cursor.isAtAny(CLAUSE_KEYWORDS);
      cursor.setPosition(start);
    }
    return isQuery;
  }

  public Query readQuery(Scope outer) {
    int start = cursor.getPosition();
    int referenceCount = outer.getReferenceCount();
    Query body = readScopedQuery(outer).query();
    List<String> outerNames =
        Lists.transform(outer.listReferencedPaths(referenceCount), List::getLast);
    boolean isCorrelated =
        outerNames.stream().anyMatch(name -> !outer.listInputColumns(name).isEmpty());
    Query query = isCorrelated ? body.rewriteText(FloatArithmetic::replaceVolatileChecks) : body;
    // An alias or a whole row can stand for any expression.
    outer
        .getGroupingSets()
        .addSubquery(
            start,
            cursor.getPosition(),
            query,
            keySql ->
                outerNames.stream()
                    .anyMatch(
                        name ->
                            outer.listInputColumns(name).isEmpty()
                                || Ascii.toLowerCase(keySql)
                                    .contains(Cursor.quoteName(Ascii.toLowerCase(name)))));
    return query;
  }

  /**
   * Reads the operand of ARRAY, whose sort keys DuckDB binds as if they were in the select list.
   */
  Query readArrayQuery(Scope outer) {
    isInArray = true;
    return readQuery(outer);
  }

  private ScopedQuery readScopedQuery(Scope outer) {
    return cursor.readNested(
        () -> {
          Scope commonScope = new Scope(outer);
          String prefix = readCommonTables(commonScope);
          ScopedQuery body =
              isAtLoneParentheses() ? readParenthesized(commonScope) : readUnion(commonScope);
          GroupingSets groupingSets = body.scope().getGroupingSets();
          String modifiers =
              groupingSets.recordClause(() -> readModifiers(body.scope(), body.query()));
          groupingSets.checkKeys(cursor);
          return new ScopedQuery(body.query().addText(prefix, modifiers), body.scope());
        });
  }

  /** Modifiers after such parentheses belong to the query inside, and can name its inputs. */
  private boolean isAtLoneParentheses() {
    if (!cursor.isAt("(")) {
      return false;
    }
    int start = cursor.getPosition();
    cursor.skipItem();
    boolean isLone = !cursor.isAtAny(Set.of("union", "except", "intersect"));
    cursor.setPosition(start);
    return isLone;
  }

  private ScopedQuery readParenthesized(Scope outer) {
    cursor.expect("(");
    ScopedQuery inner = readScopedQuery(outer);
    cursor.expect(")");
    return new ScopedQuery(inner.query().addText("(", ")"), inner.scope());
  }

  private ScopedQuery readUnion(Scope commonScope) {
    Scope scope = new Scope(commonScope);
    Query query = readIntersection(commonScope, scope);
    while (cursor.isAt("union") || cursor.isAt("except")) {
      query =
          combineQueries(
              query, readSetOperator(), readIntersection(commonScope, new Scope(commonScope)));
    }
    return new ScopedQuery(query, scope);
  }

  /** Reads an optional WITH clause, and adds its tables to {@code scope}. */
  public String readCommonTables(Scope scope) {
    if (!cursor.accept("with")) {
      return "";
    }
    boolean isRecursive = cursor.accept("recursive");
    if (isRecursive) {
      int start = cursor.getPosition();
      cursor
          .readList(this::skipCommonTable)
          .forEach(name -> scope.addCommonTable(createLaterTable(name)));
      cursor.setPosition(start);
    }
    return (isRecursive ? "WITH RECURSIVE " : "WITH ")
        + String.join(", ", cursor.readList(() -> readCommonTable(scope, isRecursive)))
        + " ";
  }

  /** Returns the name of the common table. */
  private String skipCommonTable() {
    String name = cursor.readName();
    cursor.copyUntil(Set.of("as"));
    cursor.copyUntil(Set.of("("));
    cursor.skipItem();
    return name;
  }

  /** In WITH RECURSIVE, PostgreSQL also sees the later tables, where DuckDB would read another. */
  private static Relation createLaterTable(String name) {
    return new Relation(
        name,
        () -> {
          throw DialectException.createUnsupported(
              "a reference to the later table " + name + " of WITH RECURSIVE", "define it first");
        });
  }

  private String readCommonTable(Scope scope, boolean isRecursive) {
    String name = cursor.readName();
    scope.removeCommonTable(name);
    List<String> columnNames = cursor.readOptionalNames();
    String options = cursor.copyUntil(Set.of("as")) + cursor.copyUntil(Set.of("("));
    cursor.expect("(");
    if (cursor.isAtAny(DmlParser.KEYWORDS)) {
      throw DialectException.createUnsupported(
          "a write in WITH", "use separate statements in a transaction");
    }
    List<Expression> anchorColumns = List.of();
    if (isRecursive && !cursor.isAt("with")) {
      // The first operand of the union gives the types that the recursive one reads.
      int start = cursor.getPosition();
      context.countRecursiveTable();
      Query anchor = readOperand(new Scope(scope));
      anchorColumns = anchor.listColumns();
      scope.addCommonTable(new Relation(name, anchor::listColumns).withAlias(name, columnNames));
      cursor.setPosition(start);
    }
    int bodyStart = cursor.getPosition();
    Query query = readQuery(scope);
    boolean readsItself = isRecursive && cursor.hasReadName(bodyStart, name);
    cursor.expect(")");
    if (readsItself) {
      Streams.forEachPair(
          anchorColumns.stream(), query.listColumns().stream(), QueryParser::checkRecursiveColumn);
    }
    List<Integer> scaledIndexes = isRecursive ? List.of() : query.listScaledOutputs(context);
    scope.addCommonTable(
        new Relation(name, query::listColumns, scaledIndexes).withAlias(name, columnNames));
    String body = query.appendScales(scaledIndexes).render();
    return Cursor.quoteName(name)
        + Cursor.quoteNames(columnNames)
        + options
        + " ("
        // DuckDB takes every union of WITH RECURSIVE for a recursion, with its first operand's
        // types.
        + (isRecursive && !readsItself ? "SELECT * FROM (" + body + ") AS lockstep_plain" : body)
        + ")";
  }

  /** DuckDB rounds the rows of the recursive operand to the types of the first one. */
  private static void checkRecursiveColumn(Expression anchor, Expression result) {
    checkRecursiveType(anchor.getType(), result.getType());
  }

  private static void checkRecursiveType(SqlType anchor, SqlType type) {
    if (anchor.kind() == SqlType.Kind.ARRAY) {
      checkRecursiveType(anchor.getElementType(), type.getElementType());
    } else if (anchor.isNumber()
        && !anchor.isFloat()
        && !anchor.isUnscaled()
        && (type.isFloat() || type.isUnscaled() || type.getScale() > anchor.getScale())) {
      throw DialectException.createUnsupported(
          "a recursive column whose scale grows",
          "cast it to the same numeric(p,s) or to double precision in both operands of the UNION");
    } else if (anchor.kind() != type.kind()
        && anchor.kind() != SqlType.Kind.UNKNOWN
        && !(anchor.isInteger() && type.isInteger())) {
      // The recursive operand has been translated for the type of the first one.
      throw DialectException.createUnsupported(
          "a recursive column that changes from %s to %s"
              .formatted(anchor.getDisplayName(), type.getDisplayName()),
          "cast it in the first operand of the UNION");
    }
  }

  private Query readIntersection(Scope commonScope, Scope firstScope) {
    Query query = readOperand(firstScope);
    while (cursor.isAt("intersect")) {
      query = combineQueries(query, readSetOperator(), readOperand(new Scope(commonScope)));
    }
    return query;
  }

  private String readSetOperator() {
    return Ascii.toUpperCase(cursor.copyItem())
        + cursor.copyOptional("all")
        + cursor.copyOptional("distinct")
        + cursor.copyOptional("by", "name")
        + " ";
  }

  private Query combineQueries(Query left, String operator, Query right) {
    if (operator.contains(" BY NAME")) {
      List<String> names = new ArrayList<>(left.listDistinctLabels());
      right.listDistinctLabels().stream()
          .filter(name -> ColumnLists.findColumn(left.outputs().get(), name).isEmpty())
          .forEach(names::add);
      return combineQueries(
          left.selectByName(names), operator.replace(" BY NAME", ""), right.selectByName(names));
    }
    List<Expression> first = left.outputs().get();
    List<Expression> second = right.outputs().get();
    if (first.size() != second.size()
        || first.contains(Scope.OPAQUE_COLUMNS)
        || second.contains(Scope.OPAQUE_COLUMNS)) {
      String sql = left.renderUntyped() + operator + right.renderUntyped();
      return new Query(_ -> sql, () -> List.of(Scope.OPAQUE_COLUMNS), false);
    }
    List<Expression> outputs =
        IntStream.range(0, first.size())
            .mapToObj(
                index ->
                    Expression.of("", findColumnType(List.of(first.get(index), second.get(index))))
                        .withLabel(first.get(index).getLabel())
                        .withCommonMaxLength(List.of(first.get(index), second.get(index))))
            .toList();
    if (!operator.contains("UNION ALL")) {
      outputs.forEach(Comparisons::checkGroupable);
    }
    Query.Conversion conversion =
        (index, value) -> Coercions.coerceValue(context, value, outputs.get(index).getType());
    String sql = left.render(conversion) + operator + right.render(conversion);
    Query.ScaleOutputs leftScales = left.scales();
    Query.ScaleOutputs rightScales = right.scales();
    return new Query(
        _ -> sql,
        () -> outputs,
        false,
        leftScales == null || rightScales == null || !operator.contains("UNION ALL")
            ? null
            : new Query.ScaleOutputs(
                leftScales.isKnown().and(rightScales.isKnown()),
                indexes ->
                    combineQueries(
                        left.appendScales(indexes), operator, right.appendScales(indexes))));
  }

  private SqlType findColumnType(List<Expression> values) {
    return Coercions.findCommonType(Coercions.resolveNumerics(context, values));
  }

  private Query readOperand(Scope scope) {
    if (cursor.isAt("(")) {
      Query query = readParenthesized(scope).query();
      scope.addOutputs(query::listColumns);
      return query;
    }
    if (cursor.isAt("values")) {
      Query values = readValues(scope);
      return values.addText(
          "SELECT * FROM (",
          ") AS value_list"
              + Cursor.quoteNames(Lists.transform(values.outputs().get(), Expression::getLabel)));
    }
    if (cursor.accept("table")) {
      return new SelectParser(cursor, context, scope).readTable();
    }
    if (cursor.isAtAny(ENGINE_QUERY_KEYWORDS)) {
      Query query =
          cursor.peekKeyword(0).contains("pivot") ? readPivot(scope) : readDescription(scope);
      scope.addOutputs(query::listColumns);
      return query;
    }
    return new SelectParser(cursor, context, scope).readSelect();
  }

  private Query readPivot(Scope outer) {
    boolean isUnpivot = Set.of("unpivot", "pivot_longer").contains(cursor.readName());
    Scope scope = new Scope(outer);
    FromParser.Source source = new FromParser(cursor, context, scope).readSources();
    PivotParser pivot = new PivotParser(cursor, context, scope, source);
    return isUnpivot ? pivot.readUnpivotStatement() : pivot.readPivotStatement();
  }

  /** Reads DESCRIBE, SHOW or SUMMARIZE, whose columns do not depend on their operand. */
  private Query readDescription(Scope scope) {
    String keyword = cursor.readName();
    boolean hasQuery = isAtQuery() && !cursor.isAt("table");
    context.markCopiedTableNames();
    String sql =
        keyword
            + (hasQuery
                ? " "
                    + readQuery(new Scope(scope))
                        .render((_, value) -> Numerics.replaceKeys(context, value))
                : cursor.copyUntil(Set.of()));
    return new Query(
        _ -> sql,
        () ->
            keyword.equals("show") && !hasQuery
                ? List.of(Scope.OPAQUE_COLUMNS)
                : Context.convertColumns(
                    context.describeQuery("SELECT * FROM (" + keyword + " SELECT 1)")),
        false);
  }

  /** Reads VALUES. Without a conversion, the values of each column get their common type. */
  Query readValues(Scope scope) {
    cursor.expect("values");
    ExpressionParser expressions = new ExpressionParser(cursor, context, scope);
    List<List<Expression>> rows =
        cursor.readList(
            () -> {
              cursor.expect("(");
              return cursor.readListUntil(")", () -> readValuesItem(expressions));
            });
    int columnCount = rows.getFirst().size();
    if (rows.stream().anyMatch(row -> row.size() != columnCount)) {
      throw new DialectException("42601", "VALUES lists must all be the same length");
    }
    List<Expression> outputs =
        IntStream.range(0, columnCount)
            .mapToObj(
                index ->
                    Expression.of(
                            "", () -> findColumnType(Lists.transform(rows, row -> row.get(index))))
                        .withLabel("column" + (index + 1))
                        .withCommonMaxLength(Lists.transform(rows, row -> row.get(index))))
            .toList();
    Query.Conversion unification =
        (index, value) -> Coercions.coerceValue(context, value, outputs.get(index).getType());
    return new Query(
        conversion ->
            renderRows(rows, conversion.equals(Query.Conversion.NONE) ? unification : conversion),
        () -> outputs,
        true);
  }

  /** Refuses {@code name.*}, which PostgreSQL expands here, also in parentheses. */
  private Expression readValuesItem(ExpressionParser expressions) {
    Expression value = expressions.readAssignedValue();
    int distance = -1;
    while (cursor.peekKeyword(distance).equals(")")) {
      distance--;
    }
    if (cursor.peekKeyword(distance).equals("*") && value.isWholeRow()) {
      throw DialectException.createUnsupported("row.* in VALUES", "list its columns");
    }
    if (RowValues.mayHoldRow(context, value)) {
      context.getColumnUsage().markRowColumns();
    }
    return value;
  }

  private static String renderRows(List<List<Expression>> rows, Query.Conversion conversion) {
    return rows.stream()
        .map(
            row ->
                IntStream.range(0, row.size())
                    .mapToObj(index -> conversion.convertValue(index, row.get(index)).getBareSql())
                    .collect(joining(", ", "(", ")")))
        .collect(joining(", ", "VALUES ", ""));
  }

  private String readModifiers(Scope scope, Query query) {
    ExpressionParser expressions = new ExpressionParser(cursor, context, scope);
    String order = "";
    if (cursor.isAt("order", "by", "all")) {
      order = cursor.copyItem() + cursor.copyUntil(CLAUSE_KEYWORDS);
    } else if (cursor.isAt("order", "by")) {
      KeyParser keyParser = new KeyParser(cursor, scope, expressions);
      List<SortKey> keys =
          expressions.readOptionalOrder(
              () ->
                  resolveAliasOutput(
                      query, keyParser.readSortKey(query.outputs().get(), isInArray)));
      keys.forEach(
          key ->
              Query.findOutput(query.outputs().get(), key.expression())
                  .ifPresent(output -> Comparisons.checkComparable(output.getType())));
      order = " " + Call.renderOrder(keys);
    }
    String limit = "";
    String offset = "";
    while (true) {
      if (limit.isEmpty() && cursor.accept("limit")) {
        boolean isPercentage =
            cursor.peekKeyword(1).equals("percent")
                || (cursor.peekKeyword(1).equals("%")
                    && cursor.peekToken(2).kind() != Token.Kind.NUMBER);
        limit =
            " LIMIT"
                + (isPercentage || cursor.isAt("all")
                    ? cursor.copyUntil(CLAUSE_KEYWORDS)
                    : " " + readRowCount(expressions));
      } else if (offset.isEmpty() && cursor.accept("offset")) {
        offset = " OFFSET " + readRowCount(expressions);
        acceptRowsKeyword();
      } else if (limit.isEmpty()
          && (cursor.accept("fetch", "first") || cursor.accept("fetch", "next"))) {
        limit = " LIMIT " + (acceptRowsKeyword() ? "1" : readRowCount(expressions));
        acceptRowsKeyword();
        if (cursor.isAt("with", "ties")) {
          throw DialectException.createUnsupported("WITH TIES", "filter on rank() instead");
        }
        cursor.expect("only");
      } else if (cursor.isAt("for")) {
        throw DialectException.createUnsupported(
            "a locking clause", "omit it, since every transaction is serializable");
      } else {
        return order + limit + offset;
      }
    }
  }

  /** Replaces the name or position of an output that sorts by OID with that OID. */
  private Expression resolveAliasOutput(Query query, Expression key) {
    Optional<Expression> output = Query.findOutput(query.outputs().get(), key);
    return output
        .map(value -> OidAliases.convertSortKey(context, value))
        .filter(converted -> !converted.equals(output.orElseThrow()))
        .orElse(key);
  }

  private boolean acceptRowsKeyword() {
    return cursor.accept("rows") || cursor.accept("row");
  }

  private String readRowCount(ExpressionParser expressions) {
    return Coercions.assignValue(context, expressions.readExpression(), SqlType.BIGINT).getSql();
  }
}
