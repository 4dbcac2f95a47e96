package dev.lockstep.sql.postgres.parser;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import dev.lockstep.sql.postgres.Call;
import dev.lockstep.sql.postgres.Calls;
import dev.lockstep.sql.postgres.Context;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SetFunctions;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.ViewExpander;
import dev.lockstep.sql.postgres.cast.Casts;
import dev.lockstep.sql.postgres.cast.Coercions;
import dev.lockstep.sql.postgres.cast.OpaqueValues;
import dev.lockstep.sql.postgres.scope.ColumnLists;
import dev.lockstep.sql.postgres.scope.ColumnUsage;
import dev.lockstep.sql.postgres.scope.Query;
import dev.lockstep.sql.postgres.scope.Relation;
import dev.lockstep.sql.postgres.scope.Scope;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Translates a FROM clause, and adds its relations to a scope. */
final class FromParser {
  private static final Set<String> JOIN_KEYWORDS =
      Set.of(
          "natural",
          "cross",
          "inner",
          "left",
          "right",
          "full",
          "asof",
          "positional",
          "semi",
          "anti",
          "join");
  private static final Set<String> ENGINE_TABLE_FUNCTIONS = Set.of("range", "json_tree");

  /** A FROM item or a join, and the columns that a star expands to. */
  record Source(String sql, Supplier<List<Expression>> columns) {}

  private final Cursor cursor;
  private final Context context;
  private final Scope scope;

  FromParser(Cursor cursor, Context context, Scope scope) {
    this.cursor = cursor;
    this.context = context;
    this.scope = scope;
  }

  Source readSources() {
    List<Source> sources = cursor.readList(this::readJoins);
    return new Source(
        sources.stream().map(Source::sql).collect(joining(", ")),
        () -> sources.stream().flatMap(source -> source.columns().get().stream()).toList());
  }

  private Source readJoins() {
    int leftIndex = scope.getRelationCount();
    Source source = cursor.readNested(this::readSource);
    while (cursor.isAtAny(JOIN_KEYWORDS)) {
      source = readJoin(source, leftIndex);
    }
    return source;
  }

  private Source readJoin(Source left, int leftIndex) {
    int rightIndex = scope.getRelationCount();
    String kind = cursor.copyUntil(Set.of("join"));
    cursor.expect("join");
    boolean isNatural = kind.contains("natural");
    Source right =
        isNatural || kind.contains("cross") || kind.contains("positional")
            ? readSource()
            : cursor.readNested(this::readJoins);
    scope.markNullExtended(
        kind.contains("right") || kind.contains("full") ? leftIndex : rightIndex,
        kind.contains("left") || kind.contains("full") ? scope.getRelationCount() : rightIndex);
    List<String> names = cursor.accept("using") ? cursor.readOptionalNames() : List.of();
    names.forEach(name -> context.getColumnUsage().addReference(Cursor.quoteName(name)));
    if (isNatural && context.isInView()) {
      throw DialectException.createUnsupported(
          "NATURAL JOIN in a view", "list the columns with USING");
    }
    scope.setInvisibleCount(leftIndex);
    String condition =
        names.isEmpty()
            ? new ExpressionParser(cursor, context, scope).readOptionalCondition("on")
            : " USING" + Cursor.quoteNames(names);
    scope.setInvisibleCount(0);
    String sql = left.sql() + Ascii.toUpperCase(kind) + " JOIN " + right.sql() + condition;
    Supplier<List<String>> mergedNames =
        () ->
            isNatural
                ? left.columns().get().stream()
                    .map(Expression::getLabel)
                    .filter(name -> ColumnLists.findColumn(right.columns().get(), name).isPresent())
                    .toList()
                : names;
    if (kind.contains("semi") || kind.contains("anti")) {
      for (String name : mergedNames.get()) {
        var _ = listJoinedColumns(context, left.columns().get(), right.columns().get(), name);
      }
      return new Source(sql, left.columns());
    }
    Source join =
        new Source(
            sql,
            () ->
                mergeColumns(kind, left.columns().get(), right.columns().get(), mergedNames.get()));
    if (!isNatural && names.isEmpty()) {
      return join;
    }
    scope.markMergedColumns();
    List<Expression> columns = join.columns().get();
    return new Source(sql, () -> columns);
  }

  /**
   * Returns the columns that USING compares for {@code name}, or throws if DuckDB's comparison
   * differs.
   */
  static List<Expression> listJoinedColumns(
      Context context, List<Expression> left, List<Expression> right, String name) {
    List<Expression> pair =
        Stream.of(left, right)
            .flatMap(side -> ColumnLists.findColumn(side, name).stream())
            .toList();
    if (!context.isUtc()
        && pair.stream().filter(column -> column.getType().equals(SqlType.TIMESTAMPTZ)).count()
            == 1) {
      throw DialectException.createUnsupported(
          "USING on a timestamptz and a column of another type", "write the condition with ON");
    }
    if (pair.stream().map(Expression::getType).distinct().count() > 1
        && pair.stream()
            .anyMatch(
                column ->
                    column.getType().holdsNumericKeys() || column.getType().equals(SqlType.REAL))) {
      throw DialectException.createUnsupported(
          "USING on a real or a quotient and a number of another type",
          "write the condition with ON");
    }
    OpaqueValues.checkTimeZone(context, pair);
    return pair;
  }

  /** PostgreSQL lists the columns of USING first, whereas DuckDB keeps their positions. */
  private List<Expression> mergeColumns(
      String kind, List<Expression> left, List<Expression> right, List<String> names) {
    List<Expression> columns = new ArrayList<>();
    for (String name : names) {
      List<Expression> pair = listJoinedColumns(context, left, right, name);
      SqlType type = Coercions.findCommonType(pair);
      boolean hasScaleLoss =
          Coercions.isWidestDecimal(type)
              && pair.stream()
                  .anyMatch(
                      side ->
                          side.getType().isDecimal()
                              && side.getType().getScale() != type.getScale());
      if (hasScaleLoss && kind.contains("full")) {
        throw DialectException.createUnsupported(
            "FULL JOIN with USING on a computed numeric and one of another scale",
            "write the condition with ON");
      }
      Expression column = Expression.of(Cursor.quoteName(name), type);
      // DuckDB takes the column of one side, with that side's type.
      Stream<Expression> sources =
          kind.contains("full")
              ? pair.stream()
              : ColumnLists.findColumn(kind.contains("right") ? right : left, name).stream();
      if (!type.equals(SqlType.OPAQUE)
          && (sources.anyMatch(
                  side ->
                      side.getKind() != type.kind()
                          || (hasScaleLoss && side.getType().getScale() != type.getScale()))
              || pair.stream().anyMatch(side -> side.getSql().startsWith("CAST(")))) {
        scope.setMergedType(name, type);
        column = Casts.renderCast(column, type);
      }
      Expression merged = column.withLabel(name).withCommonMaxLength(pair);
      scope.getGroupingSets().getMergedColumns().addColumn(merged, kind, pair);
      columns.add(merged);
    }
    Stream.concat(left.stream(), right.stream())
        .filter(
            column ->
                names.stream().noneMatch(name -> Ascii.equalsIgnoreCase(name, column.getLabel())))
        .forEach(columns::add);
    return columns;
  }

  /** Reads a table, a function, a subquery or a join in parentheses, with its alias. */
  Source readSource() {
    String lateral = cursor.accept("lateral") ? "LATERAL " : "";
    cursor.accept("only");
    if (cursor.accept("(")) {
      QueryParser queries = new QueryParser(cursor, context);
      if (queries.isAtQuery()) {
        Scope outer = scope.copyScope();
        outer.setInvisibleCount(lateral.isEmpty() ? scope.getRelationCount() : 0);
        Query query = queries.readQuery(outer);
        cursor.expect(")");
        List<Integer> scaledIndexes = query.listScaledOutputs(context);
        return readAlias(
            lateral + "(" + query.appendScales(scaledIndexes).render() + ")",
            new Relation(scope.getNextSubqueryName(), query::listColumns, scaledIndexes),
            FromParser::needsSubqueryAlias);
      }
      int relationCount = scope.getRelationCount();
      Source join = readJoins();
      cursor.expect(")");
      if (!isAtAlias()) {
        Source parenthesized = new Source("(" + join.sql() + ")", join.columns());
        return isAtPivot() ? readPivot(parenthesized, relationCount) : parenthesized;
      }
      String sql = renderAliasedJoin(join);
      scope.removeRelations(relationCount);
      Source aliased =
          readAlias(sql, new Relation("", join.columns()), Relation::hasRepeatedLabels);
      scope.markAliasedJoin();
      return aliased;
    }
    int start = cursor.getPosition();
    List<String> path = cursor.readQualifiedName();
    if (!cursor.isAt("(")) {
      Optional<Relation> commonTable =
          path.size() == 1 ? scope.findCommonTable(path.getFirst()) : Optional.empty();
      List<String> resolved = commonTable.isPresent() ? path : context.resolveName(path);
      if (commonTable.filter(table -> !table.name().equals(path.getFirst())).isPresent()) {
        // PostgreSQL reads the table, and so does DuckDB if the name is qualified.
        resolved = context.qualifyName(path);
        commonTable = resolved.equals(path) ? commonTable : Optional.empty();
      }
      boolean isCommonTable = commonTable.isPresent();
      if (!isCommonTable && context.findViewDraft().isPresent()) {
        resolved = context.addViewDataset(resolved);
      }
      if (!isCommonTable && context.getViewExpander().isExpanded(resolved)) {
        ViewExpander.Expansion view =
            context.getViewExpander().expandView(resolved, context.createRelation(resolved));
        return readAlias(view.sql(), view.relation(), _ -> true);
      }
      return readAlias(
          resolved.equals(path) ? cursor.copyFrom(start).strip() : Cursor.quotePath(resolved),
          commonTable.orElse(context.createRelation(resolved).withTablePath(resolved)),
          relation -> isCommonTable && relation.hasRepeatedLabels());
    }
    cursor.setPosition(start);
    Source function = readFunction(path.getLast());
    scope.addFunctionValue();
    return function;
  }

  /**
   * A list of column aliases applies by position, so the columns need PostgreSQL's order, and in a
   * view the positions that they have at its creation.
   */
  private String renderAliasedJoin(Source join) {
    if (!(scope.hasMergedColumns() || scope.hasHiddenColumns() || context.isInView())
        || join.columns().get().contains(Scope.OPAQUE_COLUMNS)) {
      return "(" + join.sql() + ")";
    }
    int start = cursor.getPosition();
    cursor.accept("as");
    Relation relation =
        new Relation("", join.columns()).withAlias(cursor.readName(), cursor.readOptionalNames());
    cursor.setPosition(start);
    return selectColumns(join.sql(), join.columns().get(), relation);
  }

  /**
   * Selects the {@code columns} of {@code source}, which the statement knows as those of {@code
   * aliased}. A view has NULL for each that it does not use, since DROP COLUMN may remove that one.
   */
  private String selectColumns(String source, List<Expression> columns, Relation aliased) {
    ColumnUsage usage = context.getColumnUsage();
    List<String> engineNames = aliased.listEngineNames();
    List<String> items = new ArrayList<>();
    for (Expression column : columns) {
      boolean isUsed =
          !context.isInView() || usage.isUsed(aliased.name(), engineNames.get(items.size()));
      if (isUsed) {
        usage.addReference(column.getSql());
      }
      items.add((isUsed ? column : Expression.NULL) + " AS " + Cursor.quoteName(column.getLabel()));
    }
    return "(SELECT " + String.join(", ", items) + " FROM " + source + ")";
  }

  /** The number in a generated name is DuckDB's only if no other subquery has got an alias. */
  private static boolean needsSubqueryAlias(Relation relation) {
    return relation.hasRepeatedLabels()
        || relation.name().matches(Relation.UNNAMED_SUBQUERY + "\\d+");
  }

  private boolean isAtAlias() {
    return cursor.isAt("as") || cursor.isAtName();
  }

  private Source readFunction(String name) {
    Call call = new ExpressionParser(cursor, context, scope.copyScope()).readCall();
    boolean hasOrdinality = cursor.accept("with", "ordinality");
    if (ENGINE_TABLE_FUNCTIONS.contains(name)) {
      Expression list = Calls.translateCall(call);
      List<Expression> columns =
          new ArrayList<>(
              name.equals("range")
                  ? List.of(
                      Expression.of("", () -> list.getType().getElementType()).withLabel(name))
                  : Context.convertColumns(
                      context.describeQuery("SELECT * FROM " + name + "('{}')")));
      if (hasOrdinality) {
        columns.add(Expression.of("", SqlType.BIGINT).withLabel("ordinality"));
      }
      return readAlias(
          list + (hasOrdinality ? " WITH ORDINALITY" : ""),
          new Relation(name, () -> columns),
          _ -> false);
    }
    // The alias of a function with one column also names that column.
    int aliasStart = cursor.getPosition();
    boolean hasAlias = cursor.accept("as") || cursor.isAtName();
    String columnName = hasAlias ? cursor.readName() : name;
    cursor.setPosition(aliasStart);
    Query query = SetFunctions.translateSource(call, columnName, hasOrdinality);
    return readAlias("(" + query.render() + ")", new Relation(name, query::listColumns), _ -> true);
  }

  private boolean isTableOrView(String source, Relation relation) {
    return !source.endsWith(")")
        && !relation.columns().get().contains(Scope.OPAQUE_COLUMNS)
        && scope.findCommonTable(relation.name()).isEmpty();
  }

  /** {@code needsColumnList} tells whether the SQL must name every column of the relation. */
  private Source readAlias(String source, Relation original, Predicate<Relation> needsColumnList) {
    boolean hasAlias = cursor.accept("as") || cursor.isAtName();
    String alias = hasAlias ? cursor.readName() : original.name();
    List<String> columnNames = hasAlias ? cursor.readOptionalNames() : List.of();
    Relation relation = hasAlias ? original.withAlias(alias, columnNames) : original;
    // The position keeps NATURAL JOIN from matching the hidden columns of two relations.
    String hiddenPrefix = "lockstep_hidden_" + cursor.getPosition() + "_";
    List<String> scaleNames =
        Lists.transform(relation.scaledIndexes(), index -> hiddenPrefix + index);
    if (needsColumnList.test(relation)
        || !scaleNames.isEmpty()
        || (!columnNames.isEmpty() && relation.hasRepeatedLabels())) {
      columnNames =
          Stream.concat(relation.listEngineNames().stream(), scaleNames.stream()).toList();
    }
    boolean isRenamedTable = !columnNames.isEmpty() && isTableOrView(source, original);
    // A view names the columns that it has aliases for, which DROP COLUMN would shift.
    String sql =
        isRenamedTable && context.isInView()
            ? selectColumns(source, original.qualifyColumns().columns().get(), relation)
            : source;
    if (hasAlias || !columnNames.isEmpty()) {
      sql += " AS " + Cursor.quoteName(alias) + Cursor.quoteNames(columnNames);
    }
    if (cursor.isAt("tablesample")) {
      sql +=
          new SampleParser(cursor, context)
              .readClause(
                  ImmutableSet.<String>builder()
                      .addAll(JOIN_KEYWORDS)
                      .addAll(QueryParser.CLAUSE_KEYWORDS)
                      .add(",", "using")
                      .build());
    }
    String markerName = "";
    // A key is never NULL, and lets a query group by the table's columns, which a marker is not.
    if (context.getColumnUsage().needsMatchMarker(alias)
        && !relation.columns().get().contains(Scope.OPAQUE_COLUMNS)
        && (original.tablePath().isEmpty() || !context.hasPrimaryKey(original.tablePath()))) {
      markerName = hiddenPrefix + "marker";
      sql =
          "(SELECT *, true AS %s FROM %s) AS %s"
              .formatted(markerName, sql, Cursor.quoteName(alias));
    }
    Relation qualified = relation.qualifyColumns(scaleNames, markerName);
    if (isRenamedTable) {
      context.getColumnUsage().addRenamedTable(qualified);
    }
    if (!original.tablePath().isEmpty()) {
      context.getColumnUsage().addStoredRelation(qualified);
    }
    scope.addRelation(qualified);
    Source result = new Source(sql, qualified.columns());
    return isAtPivot() ? readPivot(result, scope.getRelationCount() - 1) : result;
  }

  private boolean isAtPivot() {
    return cursor.isAt("pivot") || cursor.isAt("unpivot");
  }

  /**
   * Reads PIVOT or UNPIVOT, which replaces the relations of {@code source} from {@code startIndex}
   * on.
   */
  private Source readPivot(Source source, int startIndex) {
    Query query =
        new PivotParser(cursor, context, scope.extractRelations(startIndex), source).readClause();
    List<Integer> scaledIndexes = query.listScaledOutputs(context);
    Relation relation =
        new Relation("unnamed_pivot" + cursor.getPosition(), query::listColumns, scaledIndexes);
    return cursor.readNested(
        () ->
            readAlias("(" + query.appendScales(scaledIndexes).render() + ")", relation, _ -> true));
  }
}
