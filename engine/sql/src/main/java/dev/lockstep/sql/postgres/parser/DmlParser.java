package dev.lockstep.sql.postgres.parser;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.lockstep.sql.postgres.Column;
import dev.lockstep.sql.postgres.Context;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.cast.Coercions;
import dev.lockstep.sql.postgres.cast.OpaqueValues;
import dev.lockstep.sql.postgres.function.Templates;
import dev.lockstep.sql.postgres.scope.Query;
import dev.lockstep.sql.postgres.scope.Relation;
import dev.lockstep.sql.postgres.scope.Scope;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Translates INSERT, UPDATE, DELETE and MERGE, with PostgreSQL's assignment casts. */
public final class DmlParser {
  public static final Set<String> KEYWORDS = Set.of("insert", "update", "delete", "merge");

  private final Cursor cursor;
  private final Context context;
  private final Scope outerScope;
  private final Scope scope;
  private final ExpressionParser expressions;
  private final QueryParser queries;
  private final String keyword;
  private final String header;
  private final List<String> targetPath;
  private final Relation target;
  private final Supplier<List<Column>> targetColumns;

  /** Reads a statement up to the alias of its target. */
  public DmlParser(Cursor cursor, Context context, Scope outerScope) {
    this.cursor = cursor;
    this.context = context;
    this.outerScope = outerScope;
    scope = new Scope(outerScope);
    expressions = new ExpressionParser(cursor, context, scope);
    queries = new QueryParser(cursor, context);
    keyword = cursor.readName();
    String prefix =
        Ascii.toUpperCase(keyword)
            + cursor.copyOptional("or", "replace")
            + cursor.copyOptional("or", "ignore")
            + cursor.copyOptional("into")
            + cursor.copyOptional("from");
    cursor.accept("only");
    List<String> name = context.resolveName(cursor.readQualifiedName());
    int start = cursor.getPosition();
    Supplier<List<Column>> columns = Suppliers.memoize(() -> context.describeTarget(name));
    targetPath = name;
    targetColumns = columns;
    Relation table = new Relation(name.getLast(), () -> Context.convertColumns(columns.get()));
    boolean hasAlias =
        cursor.accept("as")
            || (!keyword.equals("insert") && cursor.isAtName() && !cursor.isAt("set"));
    target = hasAlias ? table.withAlias(cursor.readName(), List.of()) : table;
    header = prefix + " " + Cursor.quotePath(name) + cursor.copyFrom(start);
    scope.addRelation(target.qualifyColumns());
  }

  public String readStatement() {
    String body =
        switch (keyword) {
          case "insert" -> readInsertedRows(outerScope) + readConflictClause();
          case "update" -> readUpdate();
          case "delete" -> readSources("using") + expressions.readOptionalCondition("where");
          default -> readMerge();
        };
    if (context.getColumnUsage().mayHaveTargetRow(targetPath, target.name())) {
      // The translation lists the fields of the row, so the engine cannot detect this read.
      context.recordSchemaRead(targetPath);
    }
    return header + body + (cursor.isAt("returning") ? cursor.copyUntil(Set.of()) : "");
  }

  private String readSources(String clause) {
    if (!cursor.isAt(clause)) {
      return "";
    }
    // The sources do not see the target.
    Scope sourceScope = new Scope(outerScope);
    String sql =
        cursor.copyOptional(clause)
            + " "
            + new FromParser(cursor, context, sourceScope).readSources().sql();
    scope.addRelations(sourceScope);
    return sql;
  }

  private String readInsertedRows(Scope sourceScope) {
    cursor.accept("by", "position");
    List<String> names = queries.isAtQuery() ? List.of() : cursor.readOptionalNames();
    String byName = cursor.copyOptional("by", "name");
    String prefix = Cursor.quoteNames(names) + byName;
    if (!queries.isAtQuery()) {
      return prefix + cursor.copyUntil(Set.of("when", "on"));
    }
    int start = cursor.getPosition();
    Query query = cursor.isAt("values") ? queries.readValues(sourceScope) : null;
    if (query == null
        || (cursor.isAtAny(QueryParser.CLAUSE_KEYWORDS)
            && !cursor.isAt("on")
            && !cursor.isAt("returning"))) {
      cursor.setPosition(start);
      query = queries.readQuery(sourceScope);
    }
    List<String> columnNames =
        names.isEmpty()
            ? Lists.transform(
                (byName.isEmpty() ? target.columns() : query.outputs()).get(), Expression::getLabel)
            : names;
    List<Column> columns = columnNames.stream().map(this::getColumn).toList();
    List<Expression> outputs = query.outputs().get();
    if (prefix.isEmpty()
        && outputs.size() < columns.size()
        && !outputs.contains(Scope.OPAQUE_COLUMNS)) {
      prefix = Cursor.quoteNames(columnNames.subList(0, outputs.size()));
    }
    Map<Expression, SqlType> parameterTypes = new HashMap<>();
    return prefix
        + " "
        + query.render(
            (index, value) -> {
              if (index >= columns.size()) {
                return value;
              }
              checkParameterType(parameterTypes, value, columns.get(index).type());
              return assignValue(value, columns.get(index));
            });
  }

  /** A parameter without a declared type has one type, whose conversion could lose data. */
  private void checkParameterType(
      Map<Expression, SqlType> firstTypes, Expression value, SqlType type) {
    if (!value.getType().equals(SqlType.UNKNOWN) || !context.isUntypedParameter(value)) {
      return;
    }
    SqlType first = firstTypes.computeIfAbsent(value, _ -> type);
    if (first.kind() != type.kind() && !(first.isInteger() && type.isInteger())) {
      throw new DialectException(
          "42P08",
          "inconsistent types deduced for a parameter: %s versus %s; cast it"
              .formatted(first.getDisplayName(), type.getDisplayName()));
    }
  }

  /** The engine reports a column that does not exist. */
  private Column getColumn(String name) {
    return targetColumns.get().stream()
        .filter(column -> Ascii.equalsIgnoreCase(column.name(), name))
        .findFirst()
        .orElse(new Column(name, SqlType.OPAQUE));
  }

  /** Only trailing spaces may exceed the length of a {@code varchar(n)}, and they are removed. */
  private Expression assignValue(Expression value, Column column) {
    Expression converted = Coercions.assignValue(context, value, column.type());
    if (column.type().decodeStoredType().hasVariableScale()
        && !converted.isNull()
        && !value.isUnboundParameter()) {
      return Templates.expandTemplate(
          column.type(),
          Templates.failIf(
              "%2$s",
              "22003: a numeric column of CREATE TABLE AS keeps "
                  + column.type().getScale()
                  + " decimals; round the value",
              "%1$s"),
          converted,
          context.applyOperator("<>", converted, context.castToNumeric(value)));
    }
    int maxLength = column.maxLength();
    if (maxLength == 0
        || converted.isNull()
        || converted.findConstant().filter(text -> text.length() <= maxLength).isPresent()) {
      return converted;
    }
    return Templates.expandTemplate(
        SqlType.TEXT,
        Templates.failIf(
            "length(rtrim(%1$s, ' ')) > %2$s",
            "22001: value too long for type character varying(" + maxLength + ")",
            "left(%1$s, %2$s)"),
        converted,
        Expression.ofInteger(maxLength));
  }

  private String readConflictClause() {
    if (!cursor.isAt("on", "conflict")) {
      return "";
    }
    scope.addRelation(target.withAlias("excluded", List.of()));
    return cursor.copyUntil(Set.of("set"))
        + (cursor.isAt("set")
            ? (cursor.accept("set", "*") ? " SET *" : readAssignments())
                + expressions.readOptionalCondition("where")
            : "");
  }

  private String readUpdate() {
    int start = cursor.getPosition();
    do {
      cursor.copyUntil(Set.of("from", "distinct", "where", "returning"));
    } while (cursor.accept("distinct", "from"));
    int assignmentsEnd = cursor.getPosition();
    String from = readSources("from");
    // In PostgreSQL, WHERE gives a parameter its type before SET does.
    String condition = expressions.readOptionalCondition("where");
    int end = cursor.getPosition();
    cursor.setPosition(start);
    String assignments = readAssignments();
    if (cursor.getPosition() != assignmentsEnd) {
      throw cursor.createSyntaxError();
    }
    cursor.setPosition(end);
    return assignments + from + condition;
  }

  private String readAssignments() {
    cursor.expect("set");
    return " SET " + String.join(", ", cursor.readList(this::readAssignment));
  }

  private String readAssignment() {
    List<String> names = cursor.isAt("(") ? cursor.readOptionalNames() : List.of(cursor.readName());
    cursor.expect("=");
    Expression value = expressions.readAssignedValue();
    List<Expression> values = value.isRow() ? value.getElements() : List.of(value);
    if (names.size() != values.size()) {
      throw DialectException.createUnsupported(
          "an assignment without one expression for each column", "assign the columns separately");
    }
    return IntStream.range(0, names.size())
        .mapToObj(
            index ->
                Cursor.quoteName(names.get(index))
                    + " = "
                    + assignValue(values.get(index), getColumn(names.get(index))))
        .collect(joining(", "));
  }

  private String readMerge() {
    cursor.expect("using");
    Scope sourceScope = new Scope(outerScope);
    FromParser.Source source = new FromParser(cursor, context, sourceScope).readSources();
    StringBuilder sql = new StringBuilder(" USING ").append(source.sql());
    scope.addRelations(sourceScope);
    if (cursor.accept("using")) {
      List<String> names = cursor.readOptionalNames();
      for (String name : names) {
        var _ =
            FromParser.listJoinedColumns(
                context, target.columns().get(), source.columns().get(), name);
      }
      sql.append(" USING").append(Cursor.quoteNames(names));
    }
    sql.append(expressions.readOptionalCondition("on")).append(cursor.copyUntil(Set.of("when")));
    while (cursor.isAt("when")) {
      // The engine refuses an implicit UPDATE without a source row.
      boolean isMatched = cursor.isAt("when", "matched");
      sql.append(cursor.copyUntil(Set.of("and", "then")));
      sql.append(expressions.readOptionalCondition("and")).append(cursor.copyOptional("then"));
      if (cursor.accept("insert")) {
        sql.append(" INSERT")
            .append(
                cursor.isAtAny(Set.of("(", "values", "default"))
                    ? readInsertedRows(sourceScope)
                    : readImplicitInsert(source));
      } else if (cursor.isAt("update", "set") && !cursor.isAt("update", "set", "*")) {
        sql.append(cursor.copyItem()).append(readAssignments());
      } else if (isMatched && cursor.accept("update")) {
        cursor.accept("set", "*");
        sql.append(
            readCopiedValues(source).stream()
                .map(value -> Cursor.quoteName(value.getLabel()) + " = " + value)
                .collect(joining(", ", " UPDATE SET ", "")));
      } else {
        sql.append(cursor.copyUntil(Set.of("when")));
      }
    }
    return sql.toString();
  }

  private String readImplicitInsert(FromParser.Source source) {
    List<Expression> values = readCopiedValues(source);
    return Cursor.quoteNames(Lists.transform(values, Expression::getLabel))
        + " VALUES ("
        + Expression.joinSql(values)
        + ")";
  }

  /** Reads a clause that copies the source row. Each value's label is its target column. */
  private List<Expression> readCopiedValues(FromParser.Source source) {
    boolean isByName = !cursor.accept("by", "position") && cursor.accept("by", "name");
    cursor.accept("*");
    List<Expression> values = source.columns().get();
    if (values.contains(Scope.OPAQUE_COLUMNS)) {
      throw OpaqueValues.createError("a MERGE clause without a list of values");
    }
    List<Column> columns =
        isByName
            ? Lists.transform(values, value -> getColumn(value.getLabel()))
            : targetColumns.get();
    if (columns.size() != values.size()) {
      throw new DialectException(
          "42601",
          "the target of MERGE has %d columns, but its source has %d"
              .formatted(columns.size(), values.size()));
    }
    return Streams.zip(
            values.stream(),
            columns.stream(),
            (value, column) -> assignValue(value, column).withLabel(column.name()))
        .toList();
  }
}
