package dev.lockstep.transaction.dml;

import static dev.lockstep.transaction.dml.UnsupportedRowException.checkSupported;

import com.google.common.base.Ascii;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.sql.lexer.Token;
import dev.lockstep.transaction.dml.ExactValues.UntypedText;
import dev.lockstep.transaction.sql.SqlFragment;
import dev.lockstep.transaction.sql.TokenCursor;
import dev.lockstep.transaction.sql.TypeParser;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the values that counters and rollups are updated with: constants, columns, their sums
 * and differences, {@code now}, {@code coalesce}, {@code greatest} and {@code least}. Every operand
 * must have the type of the assigned column. Anything else throws {@link UnsupportedRowException}.
 */
final class RowExpressions {
  static final String EXCLUDED = "excluded";

  /** Bounds the depth of the recursion. */
  private static final int MAX_TOKEN_COUNT = 128;

  /** Their Java values are ordered as their SQL values. */
  private static final Set<TypeKind> ORDERED_KINDS =
      Set.of(
          TypeKind.SMALLINT,
          TypeKind.INTEGER,
          TypeKind.BIGINT,
          TypeKind.DECIMAL,
          TypeKind.DATE,
          TypeKind.TIMESTAMP,
          TypeKind.TIMESTAMPTZ);

  /** A value of the stored row and the row that an INSERT proposes. */
  interface Expression {
    @Nullable Object evaluate(List<@Nullable Object> row, List<@Nullable Object> proposedRow);
  }

  private record Constant(@Nullable Object value) implements Expression {
    @Override
    public @Nullable Object evaluate(
        List<@Nullable Object> row, List<@Nullable Object> proposedRow) {
      return value;
    }
  }

  private record ColumnValue(int index, boolean isProposed) implements Expression {
    @Override
    public @Nullable Object evaluate(
        List<@Nullable Object> row, List<@Nullable Object> proposedRow) {
      return (isProposed ? proposedRow : row).get(index);
    }
  }

  private final TableSchema schema;
  private final String targetName;
  private final boolean hasProposedRow;
  private final @Nullable Instant now;

  /** Without {@code now}, that function is not supported. */
  RowExpressions(
      TableSchema schema, String targetName, boolean hasProposedRow, @Nullable Instant now) {
    this.now = now;
    this.schema = schema;
    this.targetName = targetName;
    this.hasProposedRow = hasProposedRow;
  }

  Expression parseValue(SqlFragment sql, Column column) {
    return sql.matches("DEFAULT")
        ? new Constant(null)
        : parseAll(sql, cursor -> convertConstant(readSum(cursor, column.type()), column.type()));
  }

  @Nullable Object parseConstant(SqlFragment sql, Column column) {
    if (parseValue(sql, column) instanceof Constant constant) {
      return constant.value();
    }
    throw UnsupportedRowException.create();
  }

  /** Parses {@code column = constant}. */
  Map.Entry<Column, Object> parseEquality(SqlFragment sql) {
    return parseAll(sql, this::readEquality);
  }

  private Map.Entry<Column, Object> readEquality(TokenCursor cursor) {
    if (cursor.accept("(")) {
      Map.Entry<Column, Object> equality = readEquality(cursor);
      cursor.expect(")");
      return equality;
    }
    Column column =
        schema.columns().get(readColumn(cursor, cursor.readIdentifier("a column")).index());
    cursor.expect("=");
    if (convertConstant(readOperand(cursor, column.type()), column.type())
            instanceof Constant(Object value)
        && value != null) {
      return Map.entry(column, value);
    }
    throw UnsupportedRowException.create();
  }

  private static <T> T parseAll(SqlFragment sql, Function<TokenCursor, T> reader) {
    try {
      // A parameter is one opaque token until its text is read again.
      List<Token> tokens = Lexer.tokenize(sql.toString());
      checkSupported(tokens.size() <= MAX_TOKEN_COUNT);
      TokenCursor cursor = new TokenCursor(tokens);
      T result = reader.apply(cursor);
      cursor.expectEnd();
      return result;
    } catch (LockstepException _) {
      throw UnsupportedRowException.create();
    }
  }

  private static Expression convertConstant(Expression expression, ColumnType type) {
    return expression instanceof Constant(var value)
        ? new Constant(ExactValues.convertValue(value, type))
        : expression;
  }

  private Expression readSum(TokenCursor cursor, ColumnType type) {
    Expression sum = readOperand(cursor, type);
    while (cursor.isAt("+", "-")) {
      boolean subtracts = !cursor.accept("+") && cursor.accept("-");
      Expression operand = readOperand(cursor, type);
      checkSupported(
          ExactValues.canAdd(type)
              && !(sum instanceof Constant(UntypedText _))
              && !(operand instanceof Constant(UntypedText _)));
      sum =
          combineOperands(
              sum,
              operand,
              type,
              (left, right) -> ExactValues.addValues(left, right, subtracts, type));
    }
    return sum;
  }

  /** Two constants would be combined in a type of their own. */
  private static Expression combineOperands(
      Expression left,
      Expression right,
      ColumnType type,
      BinaryOperator<@Nullable Object> operator) {
    checkSupported(!(left instanceof Constant && right instanceof Constant));
    Expression typedLeft = convertConstant(left, type);
    Expression typedRight = convertConstant(right, type);
    return (List<@Nullable Object> row, List<@Nullable Object> proposedRow) ->
        operator.apply(typedLeft.evaluate(row, proposedRow), typedRight.evaluate(row, proposedRow));
  }

  private Expression readOperand(TokenCursor cursor, ColumnType type) {
    Expression operand = readPrimary(cursor, type);
    while (cursor.accept("::")) {
      operand = readCast(cursor, operand, type);
    }
    return operand;
  }

  private static Expression readCast(TokenCursor cursor, Expression operand, ColumnType type) {
    ColumnType castType = TypeParser.parseType(cursor);
    checkSupported(operand instanceof Constant || castType.equals(type));
    return convertConstant(operand, castType);
  }

  private Expression readPrimary(TokenCursor cursor, ColumnType type) {
    if (cursor.accept("(")) {
      Expression inner = readSum(cursor, type);
      cursor.expect(")");
      return inner;
    }
    if (cursor.accept("CAST (")) {
      Expression operand = readSum(cursor, type);
      cursor.expect("AS");
      Expression cast = readCast(cursor, operand, type);
      cursor.expect(")");
      return cast;
    }
    if (cursor.isAt("coalesce (", "greatest (", "least (")) {
      return readCall(cursor, type);
    }
    if (now != null && cursor.accept("now ( )")) {
      return new Constant(now.truncatedTo(ChronoUnit.MICROS));
    }
    if (cursor.accept("NULL")) {
      return new Constant(null);
    }
    if (cursor.isAt("TRUE", "FALSE")) {
      return new Constant(Boolean.parseBoolean(cursor.readIdentifier("a boolean")));
    }
    String sign = cursor.accept("-") ? "-" : "";
    Optional<Token> number = cursor.acceptToken(Token.Kind.NUMBER);
    if (number.isPresent()) {
      return new Constant(parseNumber(sign + number.get().text()));
    }
    checkSupported(sign.isEmpty());
    Optional<Token> text = cursor.acceptToken(Token.Kind.STRING);
    return text.isPresent()
        ? new Constant(new UntypedText(text.get().getUnquotedText()))
        : readNamedOperand(cursor, type);
  }

  private static Object parseNumber(String text) {
    if (!ExactValues.DECIMAL.matcher(text).matches()) {
      return ExactValues.parseDouble(text);
    }
    // DuckDB reads a longer number as a DOUBLE.
    checkSupported(text.length() <= ColumnType.MAX_DECIMAL_PRECISION);
    return new BigDecimal(text);
  }

  private Expression readNamedOperand(TokenCursor cursor, ColumnType type) {
    boolean mayBeType = cursor.isAt("DATE", "TIMESTAMP", "TIMESTAMPTZ");
    String name = cursor.readIdentifier("a value");
    Optional<Token> text = mayBeType ? cursor.acceptToken(Token.Kind.STRING) : Optional.empty();
    if (text.isPresent()) {
      return convertConstant(
          new Constant(new UntypedText(text.get().getUnquotedText())),
          ColumnType.of(TypeKind.valueOf(Ascii.toUpperCase(name))));
    }
    ColumnValue value = readColumn(cursor, name);
    checkSupported(schema.columns().get(value.index()).type().equals(type));
    return value;
  }

  private ColumnValue readColumn(TokenCursor cursor, String firstName) {
    boolean isQualified = cursor.accept(".");
    boolean isProposed =
        isQualified && hasProposedRow && Ascii.equalsIgnoreCase(firstName, EXCLUDED);
    checkSupported(
        !isQualified
            || ((isProposed || Ascii.equalsIgnoreCase(firstName, targetName))
                && schema.findColumn(firstName).isEmpty()));
    Column column =
        schema
            .findColumn(isQualified ? cursor.readIdentifier("a column") : firstName)
            .orElseThrow(UnsupportedRowException::create);
    return new ColumnValue(schema.columns().indexOf(column), isProposed);
  }

  private Expression readCall(TokenCursor cursor, ColumnType type) {
    String name = Ascii.toLowerCase(cursor.readIdentifier("a function"));
    checkSupported(name.equals("coalesce") || ORDERED_KINDS.contains(type.kind()));
    cursor.expect("(");
    Expression left = readSum(cursor, type);
    cursor.expect(",");
    Expression right = readSum(cursor, type);
    cursor.expect(")");
    return combineOperands(left, right, type, (first, second) -> callFunction(name, first, second));
  }

  @SuppressWarnings("unchecked") // Both values have one of the ORDERED_KINDS.
  private static @Nullable Object callFunction(
      String name, @Nullable Object left, @Nullable Object right) {
    if (left == null || right == null || name.equals("coalesce")) {
      return left == null ? right : left;
    }
    boolean isLeftGreater = ((Comparable<Object>) left).compareTo(right) > 0;
    return isLeftGreater == name.equals("greatest") ? left : right;
  }
}
