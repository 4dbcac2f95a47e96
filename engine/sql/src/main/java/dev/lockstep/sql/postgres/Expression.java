package dev.lockstep.sql.postgres;

import com.google.common.base.Suppliers;
import java.math.BigDecimal;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A translated expression. Its type is computed on demand, since that can take a lookup. */
public final class Expression {
  public static final Expression NULL = of("NULL", SqlType.UNKNOWN);

  private final String sql;
  private final Supplier<SqlType> type;
  private final @Nullable String constant;
  private final boolean needsParentheses;

  private Expression(
      String sql, Supplier<SqlType> type, @Nullable String constant, boolean needsParentheses) {
    this.sql = sql;
    this.type = type;
    this.constant = constant;
    this.needsParentheses = needsParentheses;
  }

  /** {@code sql} must be valid as an operand: a name, a call, a CASE or in parentheses. */
  public static Expression of(String sql, SqlType type) {
    return new Expression(sql, () -> type, null, false);
  }

  /** Like {@link #of(String, SqlType)}, with a type that is computed at most once. */
  public static Expression of(String sql, Supplier<SqlType> type) {
    return new Expression(sql, Suppliers.memoize(type::get), null, false);
  }

  /** Returns an expression that gets parentheses where it is an operand. */
  static Expression ofOperation(String sql, Supplier<SqlType> type) {
    return new Expression(sql, Suppliers.memoize(type::get), null, true);
  }

  /** Returns a constant whose value PostgreSQL would read from {@code text}. */
  public static Expression ofConstant(String sql, SqlType type, String text) {
    return new Expression(sql, () -> type, text, sql.startsWith("-"));
  }

  /** Returns a string literal, whose type is unknown. */
  public static Expression ofString(String text) {
    return ofConstant("'" + text.replace("'", "''") + "'", SqlType.UNKNOWN, text);
  }

  public static Expression ofInteger(long value) {
    String text = Long.toString(value);
    return ofConstant(text, value == (int) value ? SqlType.INTEGER : SqlType.BIGINT, text);
  }

  /** Returns DuckDB SQL that is valid as an operand of any operator. */
  public String getSql() {
    return needsParentheses ? "(" + sql + ")" : sql;
  }

  /** Returns the SQL for a position that delimits it, such as a clause. */
  String getBareSql() {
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
    return Optional.ofNullable(constant);
  }

  /** Returns the value of a finite constant of a number type. */
  public Optional<BigDecimal> findNumber() {
    if (constant == null || !getType().isNumber()) {
      return Optional.empty();
    }
    try {
      return Optional.of(new BigDecimal(constant.strip()));
    } catch (NumberFormatException _) {
      return Optional.empty();
    }
  }

  public boolean isNull() {
    return sql.equals("NULL") || (!needsParentheses && sql.startsWith("CAST(NULL AS "));
  }

  /** Returns whether this is a parameter of a statement that is described and not executed. */
  public boolean isUnboundParameter() {
    return !needsParentheses && (sql.startsWith("$") || sql.startsWith("CAST($"));
  }

  /** Returns the same SQL as a value of {@code newType}, without a cast. */
  public Expression withType(SqlType newType) {
    return new Expression(sql, () -> newType, constant, needsParentheses);
  }

  @Override
  public String toString() {
    return getSql();
  }
}
