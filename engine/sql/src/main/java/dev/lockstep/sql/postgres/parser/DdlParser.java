package dev.lockstep.sql.postgres.parser;

import com.google.common.base.Ascii;
import dev.lockstep.sql.postgres.Column;
import dev.lockstep.sql.postgres.Context;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.SqlType.Kind;
import dev.lockstep.sql.postgres.ViewDraft;
import dev.lockstep.sql.postgres.cast.Numbers;
import dev.lockstep.sql.postgres.cast.OidAliases;
import dev.lockstep.sql.postgres.scope.Query;
import dev.lockstep.sql.postgres.scope.Scope;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Translates the column types and the queries in DDL. The engine validates the rest. */
public final class DdlParser {
  private static final Set<String> CONSTRAINT_KEYWORDS =
      Set.of("primary", "constraint", "unique", "check", "foreign", "like");

  private final Cursor cursor;
  private final Context context;
  private final Supplier<Optional<String>> viewTemplate;

  public DdlParser(Cursor cursor, Context context, Supplier<Optional<String>> viewTemplate) {
    this.viewTemplate = viewTemplate;
    this.cursor = cursor;
    this.context = context;
  }

  public String readStatement() {
    int start = cursor.getPosition();
    String keyword = cursor.readName();
    boolean isReplacement = cursor.accept("or", "replace");
    if (cursor.accept("schema")) {
      if (acceptExistenceTest()) {
        cursor
            .readList(cursor::readName)
            .forEach(name -> checkLetterCase(name, context.findStoredDatasetName(name)));
      }
      return cursor.copyFrom(start) + cursor.copyUntil(Set.of());
    }
    if (!cursor.accept("table")
        && !cursor.accept("view")
        && !cursor.accept("materialized", "view")
        && !keyword.equals("truncate")) {
      return cursor.copyFrom(start) + cursor.copyUntil(Set.of());
    }
    boolean isConditional = acceptExistenceTest() || isReplacement;
    String header = cursor.copyFrom(start) + " ";
    if (keyword.equals("drop") || keyword.equals("truncate")) {
      List<List<String>> names = cursor.readList(() -> readExistingName(isConditional));
      if (keyword.equals("drop")) {
        if (!cursor.accept("cascade")) {
          cursor.accept("restrict");
        }
        names.forEach(name -> context.checkNoDependentView(name, Optional.empty(), names));
      }
      return header
          + names.stream().map(Cursor::quotePath).collect(Collectors.joining(", "))
          + cursor.copyUntil(Set.of());
    }
    if (keyword.equals("alter")) {
      List<String> table = readExistingName(isConditional);
      return header
          + Cursor.quotePath(table)
          + String.join(",", cursor.readList(() -> readAlteration(table)));
    }
    List<String> name = context.resolveNewName(cursor.readQualifiedName());
    if (isConditional) {
      checkLetterCase(name.getLast(), context.findStoredName(name));
    }
    if (header.contains("view")) {
      context.startView(name);
    } else {
      context.startNewTable();
    }
    header += Cursor.quotePath(name);
    if (cursor.accept("clone")) {
      return header
          + " CLONE "
          + Cursor.quotePath(context.resolveName(cursor.readQualifiedName()))
          + cursor.copyUntil(Set.of());
    }
    String columns =
        cursor.accept("(")
            ? " (" + String.join(",", cursor.readListUntil(")", this::readColumn)).strip() + ")"
            : "";
    String options = cursor.copyUntil(Set.of("as"));
    String query = cursor.accept("as") ? readStoredQuery() : "";
    return header + columns + options + query + cursor.copyUntil(Set.of());
  }

  private boolean acceptExistenceTest() {
    return cursor.accept("if", "not", "exists") || cursor.accept("if", "exists");
  }

  private List<String> readExistingName(boolean isConditional) {
    List<String> name = context.resolveName(cursor.readQualifiedName());
    if (isConditional) {
      checkLetterCase(name.getLast(), context.findStoredName(name));
    }
    return name;
  }

  /** Accepts IF EXISTS or IF NOT EXISTS before a column of {@code table}. */
  private void acceptColumnTest(List<String> table) {
    if (acceptExistenceTest() && context.findStoredName(table).isPresent()) {
      int start = cursor.getPosition();
      String name = cursor.readName();
      cursor.setPosition(start);
      checkLetterCase(
          name,
          context.describeTarget(table).stream()
              .map(Column::name)
              .filter(stored -> Ascii.equalsIgnoreCase(stored, name))
              .findFirst());
    }
  }

  /** The engine would find the object {@code storedName}, where PostgreSQL finds none. */
  private static void checkLetterCase(String name, Optional<String> storedName) {
    if (storedName.isPresent() && !storedName.get().equals(name)) {
      throw DialectException.createUnsupported(
          "testing for %s, which differs from the existing %s only in letter case,"
              .formatted(Cursor.quoteName(name), Cursor.quoteName(storedName.get())),
          "write the existing name in double quotes, or choose another name");
    }
  }

  /** Each numeric column becomes a DECIMAL, so that later statements read it as a numeric. */
  private String readStoredQuery() {
    Query query = new QueryParser(cursor, context).readQuery(new Scope(null));
    if (query.isValues()) {
      String sql = query.render();
      query = new Query(_ -> sql, query.outputs(), false);
    }
    Supplier<List<Expression>> outputs = query.outputs();
    if (context.findViewDraft().isPresent()) {
      fillDraft(context.findViewDraft().orElseThrow(), query);
      return "";
    }
    String sql = renderStoredQuery(query);
    Optional<String> template = context.isInView() ? viewTemplate.get() : Optional.empty();
    return renderMaxLengths(outputs.get())
        + template.map(value -> " POSTGRESQL TEMPLATE " + Cursor.quoteName(value)).orElse("")
        + (context.isInView() ? " POSTGRESQL TYPES" : "")
        + " AS "
        + sql;
  }

  private String renderStoredQuery(Query query) {
    return query.render(
        (index, value) -> convertStoredValue(value, query.outputs().get().get(index)));
  }

  /** Unlike the stored SQL of a view, its template keeps numeric keys, and adds their scales. */
  private void fillDraft(ViewDraft draft, Query query) {
    List<Expression> outputs = query.outputs().get();
    if (outputs.contains(Scope.OPAQUE_COLUMNS)) {
      draft.setQuery(renderStoredQuery(query), List.of(), List.of());
      return;
    }
    List<Integer> keyIndexes =
        IntStream.range(0, outputs.size())
            .filter(index -> outputs.get(index).getType().holdsNumericKeys())
            .boxed()
            .toList();
    List<Integer> scaledIndexes =
        !keyIndexes.isEmpty() && context.getColumnUsage().requestScales()
            ? query.listScaledOutputs(context)
            : List.of();
    String sql =
        query
            .appendScales(scaledIndexes)
            .render(
                (index, value) ->
                    index >= outputs.size() || keyIndexes.contains(index)
                        ? value
                        : convertStoredValue(value, outputs.get(index)));
    draft.setQuery(sql, keyIndexes, scaledIndexes);
  }

  /**
   * Returns the clause that gives a table or view the lengths of its {@code varchar(n)} columns.
   */
  private String renderMaxLengths(List<Expression> outputs) {
    return outputs.contains(Scope.OPAQUE_COLUMNS)
            || outputs.stream().allMatch(output -> output.getMaxLength() == 0)
        ? ""
        : outputs.stream()
            .map(output -> Integer.toString(output.getMaxLength()))
            .collect(Collectors.joining(", ", " POSTGRESQL LENGTHS (", ")"));
  }

  private Expression convertStoredValue(Expression value, Expression source) {
    SqlType type = value.getType();
    if (type.holdsNumericKeys()) {
      if (!context.isInView() && type.isUnscaled()) {
        return Numbers.storeInTable(context, value);
      }
      if (!context.isInView()) {
        throw DialectException.createUnsupported(
            "storing the column %s, an array of numerics without a fixed scale such as quotients,"
                .formatted(source.getLabel()),
            "apply round(x, 12), or cast it to numeric(p,s) or double precision");
      }
      return type.isUnscaled()
          ? Numbers.storeNumeric(context, value)
          : context.cast(value, SqlType.STORED_NUMERIC.toArrayType());
    }
    if (type.kind() != Kind.NUMERIC) {
      return context.resolveUnknown(value, SqlType.TEXT);
    }
    // In PostgreSQL, a table column takes a precision only from a column or a cast.
    boolean isUnconstrained = !context.isInView() && !source.hasDeclaredPrecision();
    return context.cast(
        value,
        type.hasVariableScale() || isUnconstrained
            ? type.encodeStoredType()
            : SqlType.ofDecimal(type.getPrecision(), type.getScale()));
  }

  private String readAlteration(List<String> table) {
    int start = cursor.getPosition();
    if (cursor.isAt("rename", "to")) {
      context.checkRename(table, Optional.empty());
    }
    if (cursor.accept("add")) {
      cursor.accept("column");
      acceptColumnTest(table);
      return cursor.copyFrom(start) + readColumn();
    }
    if (!cursor.isAt("drop", "ttl")
        && !cursor.isAt("drop", "max", "future")
        && cursor.accept("drop")) {
      cursor.accept("column");
      acceptColumnTest(table);
      context.checkNoDependentView(table, Optional.of(cursor.readName()), List.of());
    }
    if (cursor.accept("alter") || (!cursor.isAt("rename", "to") && cursor.accept("rename"))) {
      cursor.accept("column");
      String column = cursor.readName();
      if (cursor.accept("type") || cursor.accept("set", "data", "type")) {
        context.checkNoDependentView(table, Optional.of(column), List.of());
        return cursor.copyFrom(start) + readColumnType();
      }
      if (cursor.accept("to")) {
        context.checkRename(table, Optional.of(column));
        SessionKeywords.checkColumnName(cursor);
      }
    }
    return cursor.copyFrom(start) + cursor.copyUntil(Set.of(","));
  }

  private String readColumn() {
    if (cursor.isAtAny(CONSTRAINT_KEYWORDS)) {
      return cursor.copyUntil(Set.of(","));
    }
    SessionKeywords.checkColumnName(cursor);
    String name = cursor.copyItem();
    while (cursor.isAt(".")) {
      name += cursor.copyItem() + cursor.copyItem();
    }
    return cursor.isAt(",") || cursor.isAt(")") ? name : name + readColumnType();
  }

  /** Reads a type and the constraints after it. */
  private String readColumnType() {
    TypeName name = TypeName.read(cursor);
    SqlType type = name.type();
    if (type.equals(SqlType.UNSCALED_NUMERIC)) {
      throw DialectException.createUnsupported(
          "a numeric column without a precision",
          "write numeric(p,s) with p up to 38, or double precision");
    }
    if (name.name().matches("(small|big)?serial[248]?")) {
      throw DialectException.createUnsupported(
          "a serial column",
          "use bigint or uuid with keys from the client (in SQLAlchemy, autoincrement=False)");
    }
    if (Set.of("bpchar", "name", "oid").contains(name.name())
        || OidAliases.TYPES.containsKey(name.name())) {
      throw DialectException.createUnsupported(
          "a column of type character, name, oid or regclass", "use varchar(n), text or bigint");
    }
    if (type.kind() == Kind.JSONB) {
      throw DialectException.createUnsupported(
          "a jsonb column", "use json, which has the operators of jsonb here");
    }
    String precision =
        type.isDateOrTimestamp() && !name.modifiers().isEmpty()
            ? "(" + name.modifiers().getFirst() + ")"
            : "";
    String length =
        type.kind() == Kind.TEXT && !name.modifiers().isEmpty()
            ? " POSTGRESQL LENGTH " + name.modifiers().getFirst()
            : "";
    return " " + type.engineName() + precision + length + cursor.copyUntil(Set.of(","));
  }
}
