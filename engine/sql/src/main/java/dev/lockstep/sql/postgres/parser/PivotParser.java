package dev.lockstep.sql.postgres.parser;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.lockstep.sql.lexer.Token;
import dev.lockstep.sql.postgres.Call;
import dev.lockstep.sql.postgres.Calls;
import dev.lockstep.sql.postgres.Context;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.cast.OpaqueValues;
import dev.lockstep.sql.postgres.cast.Scales;
import dev.lockstep.sql.postgres.operator.ArrayOperators;
import dev.lockstep.sql.postgres.operator.Comparisons;
import dev.lockstep.sql.postgres.scope.ColumnLists;
import dev.lockstep.sql.postgres.scope.ItemExpansion;
import dev.lockstep.sql.postgres.scope.PivotInputs;
import dev.lockstep.sql.postgres.scope.Query;
import dev.lockstep.sql.postgres.scope.Scope;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Translates DuckDB's PIVOT to filtered aggregates, and UNPIVOT to {@code unnest}, so that their
 * expressions have PostgreSQL's meaning and their columns have types.
 */
final class PivotParser {
  private static final int MAX_COLUMN_COUNT = 10_000;

  /** The values of an entry of an IN list. In PIVOT, they are the conditions of one output. */
  private record Entry(String name, List<Expression> values) {}

  private final Cursor cursor;
  private final Context context;
  private final Scope scope;
  private final FromParser.Source source;
  private final ExpressionParser expressions;
  private final PivotInputs inputs = new PivotInputs();

  /** {@code scope} has only the relations of {@code source}. */
  PivotParser(Cursor cursor, Context context, Scope scope, FromParser.Source source) {
    this.cursor = cursor;
    this.context = context;
    this.scope = scope;
    this.source = source;
    this.expressions = new ExpressionParser(cursor, context, scope);
    scope.setInputColumns(source.columns());
    scope.setPivotInputs(inputs);
    if (source.columns().get().contains(Scope.OPAQUE_COLUMNS)) {
      throw OpaqueValues.createError("PIVOT or UNPIVOT");
    }
  }

  /** Reads the text after {@code PIVOT source}. */
  Query readPivotStatement() {
    List<List<Entry>> axes = cursor.accept("on") ? cursor.readList(this::readAxis) : List.of();
    if (cursor.accept("using")) {
      return createPivot(readCells(axes), !axes.isEmpty());
    }
    if (axes.isEmpty() && !cursor.isAt("group")) {
      throw cursor.createSyntaxError();
    }
    List<Entry> cells = axes.isEmpty() ? List.of() : combineAxes(axes);
    return createPivot(cells.stream().map(this::countRows).toList(), !axes.isEmpty());
  }

  /** Reads {@code PIVOT (...)} or {@code UNPIVOT (...)} after a FROM item. */
  Query readClause() {
    Query query = cursor.accept("pivot") ? readPivotClause() : readUnpivotClause();
    cursor.expect(")");
    return query;
  }

  private Query readPivotClause() {
    cursor.expect("(");
    int aggregateStart = cursor.getPosition();
    cursor.copyUntil(Set.of("for"));
    int aggregateEnd = cursor.getPosition();
    cursor.expect("for");
    List<List<Entry>> axes = new ArrayList<>();
    do {
      axes.add(readAxis());
    } while (!cursor.isAt(")") && !cursor.isAt("group"));
    int end = cursor.getPosition();
    cursor.setPosition(aggregateStart);
    List<Expression> cells = readCells(axes);
    if (cursor.getPosition() != aggregateEnd) {
      throw cursor.createSyntaxError();
    }
    cursor.setPosition(end);
    return createPivot(cells, /* hasAxes= */ true);
  }

  /** Reads {@code key IN (value, ...)}. */
  private List<Entry> readAxis() {
    Expression key = expressions.readOperand();
    if (!cursor.accept("in", "(") || new QueryParser(cursor, context).isAtQuery()) {
      throw DialectException.createUnsupported(
          "PIVOT without a list of values", "write ON column IN (value, ...)");
    }
    List<Expression> keys = key.isRow() ? key.getElements() : List.of(key);
    List<Entry> entries = cursor.readList(() -> readAxisEntry(keys));
    cursor.expect(")");
    return entries;
  }

  private Entry readAxisEntry(List<Expression> keys) {
    List<Expression> values =
        cursor.accept("(") ? cursor.readListUntil(")", this::readValue) : List.of(readValue());
    if (values.size() != keys.size()) {
      throw new DialectException(
          "42601",
          "PIVOT has %d keys, but an entry with %d values".formatted(keys.size(), values.size()));
    }
    List<Expression> conditions = new ArrayList<>();
    for (Expression value : values) {
      Expression key = keys.get(conditions.size());
      boolean isText = key.getKind() == SqlType.Kind.TEXT && !value.isNull();
      conditions.add(
          Comparisons.compareValues(
              context,
              "IS NOT DISTINCT FROM",
              key,
              isText ? Expression.ofString(formatValue(value)) : value));
    }
    String name = values.stream().map(PivotParser::formatValue).collect(joining("_"));
    return new Entry(readAlias().orElse(name), conditions);
  }

  /** A bare name is a string here. */
  private Expression readValue() {
    boolean isBareName =
        cursor.isAtName()
            && (cursor.peekToken(1).isIdentifier()
                || Set.of(",", ")").contains(cursor.peekKeyword(1)));
    return isBareName
        ? Expression.ofString(cursor.readToken().getUnquotedText())
        : expressions.readOperand();
  }

  private static String formatValue(Expression value) {
    return value.isNull()
        ? "NULL"
        : value
            .findConstant()
            .orElseThrow(
                () ->
                    DialectException.createUnsupported(
                        "a computed value in the IN list of PIVOT", "write a literal"));
  }

  private Optional<String> readAlias() {
    if (!cursor.accept("as") && !cursor.isAtName()) {
      return Optional.empty();
    }
    return Optional.of(
        cursor.peekToken(0).kind() == Token.Kind.STRING
            ? cursor.readToken().getUnquotedText()
            : cursor.readName());
  }

  private static List<Entry> combineAxes(List<List<Entry>> axes) {
    if (axes.stream().mapToDouble(List::size).reduce(1, (left, right) -> left * right)
        > MAX_COLUMN_COUNT) {
      throw new DialectException(
          "54011", "PIVOT has more than " + MAX_COLUMN_COUNT + " combinations of values");
    }
    return Lists.cartesianProduct(axes).stream()
        .map(
            entries ->
                new Entry(
                    entries.stream().map(Entry::name).collect(joining("_")),
                    entries.stream().flatMap(entry -> entry.values().stream()).toList()))
        .toList();
  }

  private Expression countRows(Entry cell) {
    inputs.setCondition(Comparisons.joinConditions("AND", cell.values()));
    Call call = new Call(context, "count", List.of(), Call.Clauses.NONE);
    return Calls.translateCall(inputs.filterCall(call, inputs.getReferences().size()))
        .withLabel(cell.name().isEmpty() ? "count" : cell.name());
  }

  /** Reads the aggregates once for each combination of the values of {@code axes}. */
  private List<Expression> readCells(List<List<Entry>> axes) {
    int start = cursor.getPosition();
    int keyReferenceCount = inputs.getReferences().size();
    List<Expression> cells = new ArrayList<>();
    for (Entry cell : combineAxes(axes)) {
      cursor.setPosition(start);
      inputs.setCondition(Comparisons.joinConditions("AND", cell.values()));
      cells.addAll(
          cursor.readList(() -> readAggregate(cell.name(), cursor.getPosition() == start)));
    }
    if (inputs.getReferences().size() != keyReferenceCount + inputs.getAggregatedReferenceCount()) {
      throw DialectException.createUnsupported(
          "a column of PIVOT outside a known aggregate",
          "write GROUP BY, and aggregates with FILTER");
    }
    return cells;
  }

  private Expression readAggregate(String cellName, boolean isFirst) {
    int start = cursor.getPosition();
    Expression value = context.resolveUnknown(expressions.readExpression(), SqlType.TEXT);
    String text = cursor.copyFrom(start).strip().replace("count(*)", "count_star()");
    Optional<String> alias = readAlias();
    if (cellName.isEmpty()) {
      return value.withLabel(alias.orElse(text));
    }
    boolean isLone = isFirst && !cursor.isAt(",");
    return value.withLabel(
        alias.isEmpty() && isLone ? cellName : cellName + "_" + alias.orElse(text));
  }

  /**
   * Reads the optional GROUP BY. With axes, its default is the columns that PIVOT does not read.
   */
  private Query createPivot(List<Expression> cells, boolean hasAxes) {
    List<Expression> keys =
        cursor.accept("group", "by")
            ? cursor.readList(() -> getColumn(cursor.readName()))
            : hasAxes ? listUnreadColumns() : List.of();
    keys.forEach(Comparisons::checkGroupable);
    keys.forEach(context::addGroupKey);
    List<Expression> items = new ArrayList<>(keys);
    // DuckDB numbers a cell that has the name of an earlier column.
    for (Expression cell : cells) {
      String name = cell.getLabel();
      for (int number = 1; hasLabel(items, name); number++) {
        name = cell.getLabel() + "_" + number;
      }
      items.add(name.equals(cell.getLabel()) ? cell : cell.withLabel(name));
    }
    return createQuery(items, keys.isEmpty() ? "" : " GROUP BY " + Expression.joinSql(keys), "");
  }

  private static boolean hasLabel(List<Expression> items, String name) {
    return items.stream().anyMatch(item -> Ascii.equalsIgnoreCase(item.getLabel(), name));
  }

  private Expression getColumn(String name) {
    List<Expression> columns = source.columns().get();
    return ColumnLists.findColumn(columns, name)
        .orElseThrow(() -> Scope.createMissingColumnError(List.of(name)));
  }

  private List<Expression> listUnreadColumns() {
    Set<String> readNames = Set.copyOf(Lists.transform(inputs.getReferences(), Ascii::toLowerCase));
    return source.columns().get().stream()
        .filter(column -> !readNames.contains(Ascii.toLowerCase(column.getLabel())))
        .toList();
  }

  /** Reads the text after {@code UNPIVOT source}. */
  Query readUnpivotStatement() {
    cursor.expect("on");
    List<Entry> entries = readUnpivotEntries();
    if (!cursor.accept("into", "name")) {
      return createUnpivot(entries, "name", List.of("value"), /* keepsNulls= */ false);
    }
    String nameColumn = cursor.readName();
    if (!cursor.accept("values")) {
      cursor.expect("value");
    }
    return createUnpivot(
        entries, nameColumn, cursor.readList(cursor::readName), /* keepsNulls= */ false);
  }

  private Query readUnpivotClause() {
    cursor.expect("unpivot");
    boolean keepsNulls = !cursor.accept("exclude", "nulls") && cursor.accept("include", "nulls");
    cursor.expect("(");
    List<String> valueColumns =
        cursor.isAt("(") ? cursor.readOptionalNames() : List.of(cursor.readName());
    cursor.expect("for");
    String nameColumn = cursor.readName();
    cursor.expect("in", "(");
    List<Entry> entries = readUnpivotEntries();
    cursor.expect(")");
    return createUnpivot(entries, nameColumn, valueColumns, keepsNulls);
  }

  private List<Entry> readUnpivotEntries() {
    return cursor.readList(this::readUnpivotItem).stream().flatMap(List::stream).toList();
  }

  private List<Entry> readUnpivotItem() {
    StarParser stars = new StarParser(cursor, context, scope);
    if (stars.findStarDistance() >= 0) {
      List<Expression> columns = stars.readStar();
      columns.forEach(column -> inputs.addReference(column.getLabel()));
      return columns.stream().map(column -> new Entry(column.getLabel(), List.of(column))).toList();
    }
    int startIndex = inputs.getReferences().size();
    ItemExpansion expansion = new ItemExpansion(cursor);
    List<Expression> expanded = expansion.readValues(scope, expressions::readExpression);
    if (!expansion.getColumns().isEmpty()) {
      Optional<String> alias = readAlias();
      expansion.getColumns().forEach(column -> inputs.addReference(column.getLabel()));
      return Streams.zip(
              expansion.getColumns().stream(),
              expanded.stream(),
              (column, value) -> new Entry(alias.orElse(column.getLabel()), List.of(value)))
          .toList();
    }
    Expression value = expanded.getFirst();
    List<Expression> operands = value.isRow() ? value.getElements() : List.of(value);
    List<Expression> values = operands.stream().map(this::resolveColumnName).toList();
    List<String> names =
        inputs.getReferences().stream()
            .skip(startIndex)
            .map(name -> getColumn(name).getLabel())
            .toList();
    if (names.size() != values.size()) {
      throw new DialectException("42601", "each value of UNPIVOT must read exactly one column");
    }
    return List.of(new Entry(readAlias().orElse(String.join("_", names)), values));
  }

  /** A string names a column in UNPIVOT. */
  private Expression resolveColumnName(Expression value) {
    if (value.getKind() != SqlType.Kind.UNKNOWN || !value.isConstant()) {
      return value;
    }
    Expression column = getColumn(value.findConstant().orElseThrow());
    inputs.addReference(column.getLabel());
    return column;
  }

  private Query createUnpivot(
      List<Entry> entries, String nameColumn, List<String> valueColumns, boolean keepsNulls) {
    if (entries.stream().anyMatch(entry -> entry.values().size() != valueColumns.size())) {
      throw new DialectException(
          "42601", "each entry of UNPIVOT must have %d values".formatted(valueColumns.size()));
    }
    List<Expression> items = new ArrayList<>(listUnreadColumns());
    items.add(
        unnestValues(
            Lists.transform(entries, entry -> Expression.ofString(entry.name())), nameColumn));
    List<String> tests = new ArrayList<>();
    for (String name : valueColumns) {
      int index = tests.size();
      tests.add(getItemName(items.size()) + " IS NOT NULL");
      items.add(unnestValues(Lists.transform(entries, entry -> entry.values().get(index)), name));
    }
    return createQuery(items, "", keepsNulls ? "" : " WHERE " + String.join(" AND ", tests));
  }

  private Expression unnestValues(List<Expression> values, String label) {
    Expression array = ArrayOperators.createArray(context, values);
    return Expression.of("unnest(" + array + ")", array.getType().getElementType())
        .withLabel(label);
  }

  private static String getItemName(int index) {
    return "lockstep_item_" + index;
  }

  /** Selects {@code items} from the source with {@code grouping}, and applies {@code filter}. */
  private Query createQuery(List<Expression> items, String grouping, String filter) {
    items.forEach(item -> context.getColumnUsage().addReference(item.getSql()));
    List<String> names =
        IntStream.range(0, items.size()).mapToObj(PivotParser::getItemName).toList();
    String outputList =
        IntStream.range(0, items.size())
            .mapToObj(
                index -> names.get(index) + " AS " + Cursor.quoteName(items.get(index).getLabel()))
            .collect(joining(", "));
    String sql =
        "SELECT * FROM (SELECT %s FROM (SELECT %s FROM %s%s) AS lockstep_items%s%s) AS lockstep_pivot"
            .formatted(
                outputList,
                Expression.joinSql(items),
                source.sql(),
                grouping,
                Cursor.quoteNames(names),
                filter);
    List<Expression> outputs =
        items.stream().map(item -> Expression.of("", item.getType()).withLabelOf(item)).toList();
    return new Query(
        _ -> sql,
        () -> outputs,
        false,
        new Query.ScaleOutputs(
            index -> Scales.isKnown(context, items.get(index)),
            indexes ->
                createQuery(
                    Stream.concat(
                            items.stream(),
                            Scales.listScaleOutputs(context, items, indexes).stream())
                        .toList(),
                    grouping,
                    filter)));
  }
}
