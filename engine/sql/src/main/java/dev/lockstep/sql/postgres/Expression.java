package dev.lockstep.sql.postgres;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import dev.lockstep.sql.postgres.cast.Casts;
import dev.lockstep.sql.postgres.cast.Coercions;
import dev.lockstep.sql.postgres.cast.Numbers;
import dev.lockstep.sql.postgres.cast.Numerics;
import dev.lockstep.sql.postgres.parser.Cursor;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A translated expression. Its type is computed on demand, since that can take a lookup. */
public final class Expression {
  public static final Expression NULL = of("NULL", SqlType.UNKNOWN);

  /** Rules repeat operands, so the output of a nested expression can grow exponentially. */
  private static final int MAX_LENGTH = 16 << 20;

  /** The syntactic class of the SQL. */
  private enum Form {
    OPERAND,
    PREDICATE,
    OPERATION,
    ROW,
    NAMED_ARGUMENT,
    LAMBDA
  }

  /**
   * Describes a result column.
   *
   * @param isDefault whether the name, such as a type's, yields to an outer cast
   * @param hasDeclaredPrecision whether the value comes unchanged from a table's column or from a
   *     cast with a precision
   * @param maxLength the n of the {@code varchar(n)} that the value comes unchanged from, or 0
   */
  private record Label(
      String name, boolean isDefault, boolean hasDeclaredPrecision, int maxLength) {
    static final Label NONE = new Label("?column?", true);

    Label(String name, boolean isDefault) {
      this(name, isDefault, false, 0);
    }
  }

  private final String sql;
  private final Supplier<SqlType> type;
  private final @Nullable Supplier<String> constant;
  private final Form form;
  private final Label label;
  private final List<Expression> elements;

  private Expression(
      String sql, Supplier<SqlType> type, @Nullable Supplier<String> constant, Form form) {
    this(sql, type, constant, form, Label.NONE, List.of());
  }

  private Expression(
      String sql,
      Supplier<SqlType> type,
      @Nullable Supplier<String> constant,
      Form form,
      Label label,
      List<Expression> elements) {
    if (constant == null && sql.length() > MAX_LENGTH) {
      throw new DialectException(
          "54001",
          "an expression translates to more than "
              + MAX_LENGTH
              + " characters; compute its parts in a subquery");
    }
    this.sql = sql;
    this.type = type;
    this.constant = constant;
    this.form = form;
    this.label = label;
    this.elements = elements;
  }

  /** {@code sql} must be valid as an operand: a name, a call, a CASE or in parentheses. */
  public static Expression of(String sql, SqlType type) {
    return new Expression(sql, () -> type, null, Form.OPERAND);
  }

  /** Like {@link #of(String, SqlType)}, with a type that is computed at most once. */
  public static Expression of(String sql, Supplier<SqlType> type) {
    return new Expression(sql, Suppliers.memoize(type::get), null, Form.OPERAND);
  }

  /** Returns an expression that gets parentheses where it is an operand. */
  public static Expression ofOperation(String sql, Supplier<SqlType> type) {
    return new Expression(sql, Suppliers.memoize(type::get), null, Form.OPERATION);
  }

  /** Returns a condition that binds tighter than AND. */
  public static Expression ofPredicate(String sql) {
    return new Expression(sql, () -> SqlType.BOOLEAN, null, Form.PREDICATE);
  }

  public static Expression ofRow(Context context, List<Expression> fields) {
    return new Expression(
        "row("
            + joinSql(Lists.transform(fields, field -> Numerics.replaceKeys(context, field)))
            + ")",
        () -> SqlType.OPAQUE,
        null,
        Form.ROW,
        new Label("row", false),
        fields);
  }

  /** Returns {@code name => value}, whose label is the name and whose only element is the value. */
  public static Expression ofNamedArgument(String name, Expression value) {
    return new Expression(
        Cursor.quoteName(name) + " := " + value,
        () -> SqlType.OPAQUE,
        null,
        Form.NAMED_ARGUMENT,
        new Label(name, false),
        List.of(value));
  }

  /**
   * Returns a lambda, whose label is the text before its body and whose only element is the body.
   */
  public static Expression ofLambda(List<String> parameterNames, Expression body) {
    String header =
        "lambda " + String.join(", ", Lists.transform(parameterNames, Cursor::quoteName)) + ": ";
    return new Expression(
        header + body,
        () -> SqlType.OPAQUE,
        null,
        Form.LAMBDA,
        new Label(header, false),
        List.of(body));
  }

  /**
   * Returns the parameter with the 1-based {@code number} in a statement that is only described.
   */
  public static Expression ofUnboundParameter(int number, SqlType type) {
    Expression parameter = of("$" + number, SqlType.UNKNOWN);
    return type.equals(SqlType.UNKNOWN) ? parameter : Casts.renderCast(parameter, type);
  }

  /** Returns a constant whose value PostgreSQL would read from {@code text}. */
  public static Expression ofConstant(String sql, SqlType type, String text) {
    return new Expression(
        sql, () -> type, () -> text, sql.startsWith("-") ? Form.OPERATION : Form.OPERAND);
  }

  static Expression ofSlot(String placeholder, SqlType type, Slots.Slot slot) {
    return new Expression(placeholder, () -> type, slot, Form.OPERAND);
  }

  /** Returns a string literal, whose type is unknown. */
  public static Expression ofString(String text) {
    return ofConstant("'" + text.replace("'", "''") + "'", SqlType.UNKNOWN, text);
  }

  public static Expression ofNumeric(BigDecimal value) {
    return Numbers.createNumeric(value);
  }

  /** Like {@link #ofNumeric}, for a parameter or its element, which can exceed every DECIMAL. */
  public static Expression ofNumericParameter(BigDecimal value) {
    return Numbers.fitsDecimal(value.stripTrailingZeros())
        ? Numbers.createNumeric(value)
        : ofString(value.toString()).withType(SqlType.UNSCALED_NUMERIC);
  }

  /** Returns an array constant whose value PostgreSQL would read from {@code text}. */
  public static Expression ofArray(List<Expression> elements, String text) {
    return ofConstant(
            "[" + joinSql(elements) + "]", Coercions.findCommonType(elements).toArrayType(), text)
        .withElements(elements);
  }

  public static Expression ofInteger(long value) {
    String text = Long.toString(value);
    // DuckDB reads -2147483648 as the negation of a BIGINT.
    String sql = value == Integer.MIN_VALUE ? "(-2147483647 - 1)" : text;
    return ofConstant(sql, value == (int) value ? SqlType.INTEGER : SqlType.BIGINT, text);
  }

  /** Returns DuckDB SQL that is valid as an operand of any operator. */
  public String getSql() {
    return form == Form.OPERATION || form == Form.PREDICATE ? "(" + sql + ")" : sql;
  }

  /** Returns the SQL for a position that delimits it, such as a clause. */
  public String getBareSql() {
    return sql;
  }

  /** Returns the type, or throws the error that prevents binding the expression. */
  public SqlType getType() {
    return type.get();
  }

  public SqlType.Kind getKind() {
    return getType().kind();
  }

  /** Returns the text of a literal or a bound parameter, also if it has been given a type. */
  public Optional<String> findConstant() {
    return constant == null ? Optional.empty() : Optional.of(constant.get());
  }

  /** Returns whether {@link #findConstant} has a result, without depending on the value. */
  public boolean isConstant() {
    return constant != null;
  }

  public Optional<Slots.Slot> findSlot() {
    return constant instanceof Slots.Slot slot ? Optional.of(slot) : Optional.empty();
  }

  /** Returns the value of a finite constant of a number type. */
  public Optional<BigDecimal> findNumber() {
    if (constant == null || !getType().isNumber()) {
      return Optional.empty();
    }
    try {
      return Optional.of(new BigDecimal(constant.get().strip()));
    } catch (NumberFormatException _) {
      return Optional.empty();
    }
  }

  public boolean isNull() {
    return sql.equals("NULL") || (form == Form.OPERAND && sql.startsWith("CAST(NULL AS "));
  }

  /** Returns whether this is a parameter of a statement that is described and not executed. */
  public boolean isUnboundParameter() {
    return form == Form.OPERAND && (sql.startsWith("$") || sql.startsWith("CAST($"));
  }

  /** Returns the same SQL as a value of {@code newType}, without a cast. */
  public Expression withType(SqlType newType) {
    return new Expression(sql, () -> newType, constant, form, label, elements);
  }

  /** Returns the SQL as an operand of AND or OR. */
  public String getConjunctSql() {
    return form == Form.PREDICATE ? sql : getSql();
  }

  public static String joinSql(List<Expression> values) {
    return values.stream().map(Expression::getBareSql).collect(joining(", "));
  }

  public boolean isRow() {
    return form == Form.ROW;
  }

  /** Returns whether this is the name of a relation. Its elements are then the columns. */
  public boolean isWholeRow() {
    return form == Form.OPERAND
        && !elements.isEmpty()
        && getKind() == SqlType.Kind.OTHER
        && !sql.startsWith("[");
  }

  boolean isLambda() {
    return form == Form.LAMBDA;
  }

  public boolean isNamedArgument() {
    return form == Form.NAMED_ARGUMENT;
  }

  /**
   * Returns the operands of a row or an array constructor, the source of a numeric or a jsonb, and
   * none for another expression.
   */
  public List<Expression> getElements() {
    return elements;
  }

  public Expression withElements(List<Expression> newElements) {
    return new Expression(sql, type, constant, form, label, newElements);
  }

  /** Returns the name that PostgreSQL gives to a result column with this expression. */
  public String getLabel() {
    return label.name();
  }

  public Expression withLabel(String name) {
    return new Expression(sql, type, constant, form, new Label(name, false), elements);
  }

  /** Like {@link #withLabel}, for another name of the same column. */
  public Expression withAlias(String name) {
    return new Expression(
        sql,
        type,
        constant,
        form,
        new Label(name, false, label.hasDeclaredPrecision(), label.maxLength()),
        elements);
  }

  /** Makes this a reference to {@code column}. */
  public Expression withLabelOf(Expression column) {
    return new Expression(sql, type, constant, form, column.label, elements)
        .withAlias(column.getLabel());
  }

  /** Returns the type and the label, without a reference to the session. */
  Expression toDescription() {
    SqlType resolved = getType();
    return new Expression(NULL.sql, () -> resolved, null, Form.OPERAND, label, List.of());
  }

  public Expression withDeclaredPrecision() {
    return new Expression(
        sql, type, constant, form, new Label(label.name(), label.isDefault(), true, 0), elements);
  }

  public Expression withMaxLength(int maxLength) {
    return new Expression(
        sql,
        type,
        constant,
        form,
        new Label(label.name(), label.isDefault(), false, maxLength),
        elements);
  }

  /**
   * Gives a value that is one of {@code sources} their {@code varchar(n)} length, if they agree.
   */
  public Expression withCommonMaxLength(List<Expression> sources) {
    int maxLength = sources.isEmpty() ? 0 : sources.getFirst().getMaxLength();
    return maxLength > 0 && sources.stream().allMatch(source -> source.getMaxLength() == maxLength)
        ? withMaxLength(maxLength)
        : this;
  }

  public int getMaxLength() {
    return label.maxLength();
  }

  /** Returns whether the value comes unchanged from a column, or from a cast with a precision. */
  public boolean hasDeclaredPrecision() {
    return label.hasDeclaredPrecision();
  }

  /** Takes the label of {@code operand}, or {@code name} if that is only a default. */
  public Expression withDefaultLabel(Expression operand, String name) {
    return new Expression(
        sql,
        type,
        constant,
        form,
        operand.label.isDefault() ? new Label(name, true) : new Label(operand.getLabel(), false),
        elements);
  }

  public Expression withoutLabel() {
    return new Expression(sql, type, constant, form, Label.NONE, elements);
  }

  @Override
  public String toString() {
    return getSql();
  }
}
