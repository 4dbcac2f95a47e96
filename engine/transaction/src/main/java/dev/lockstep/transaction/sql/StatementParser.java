package dev.lockstep.transaction.sql;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.sql.SqlLiterals;
import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.sql.lexer.Token;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses one DDL or DML statement. */
public final class StatementParser {
  private static final Pattern LONG_DECIMAL = Pattern.compile("(?=.{40,1000}$)\\d*\\.\\d*");

  private StatementParser() {}

  /**
   * Parses {@code sql}.
   *
   * @param parameterLiterals the SQL literals that replace {@code $1}, {@code $2}, ... or {@code ?}
   * @throws LockstepException with {@code INVALID_SQL} for anything but one supported statement
   */
  public static Statement parse(
      String sql, List<String> parameterLiterals, @Nullable String defaultDataset) {
    TokenCursor cursor =
        new TokenCursor(bindParameters(Lexer.tokenize(sql), parameterLiterals), defaultDataset);
    SqlFragment withClause = cursor.isAt("WITH") ? SqlStatements.readWithClause(cursor) : null;
    DmlParser dmlParser = new DmlParser(cursor, withClause);
    StatementKind kind = SqlStatements.classify(cursor);
    Statement statement =
        switch (kind) {
          case INSERT -> dmlParser.parseInsert();
          case UPDATE -> dmlParser.parseUpdate();
          case DELETE -> dmlParser.parseDelete();
          case MERGE -> dmlParser.parseMerge();
          default -> {
            if (withClause != null) {
              throw cursor.createSyntaxError("INSERT, UPDATE, DELETE or MERGE");
            }
            yield kind == StatementKind.TRUNCATE
                ? dmlParser.parseTruncate()
                : new DdlParser(cursor).parseStatement(kind);
          }
        };
    cursor.rejectUnsupported("read the rows with a SELECT instead", "RETURNING");
    if (cursor.accept(";") && !cursor.isAtEnd()) {
      throw cursor.createSyntaxError("one statement per operation");
    }
    cursor.expectEnd();
    return statement;
  }

  /** Literals replace parameters because stored predicates and views outlive the request. */
  private static List<Token> bindParameters(List<Token> tokens, List<String> literals) {
    List<Token> boundTokens = new ArrayList<>(tokens.size());
    int anonymousCount = 0;
    int maxNumber = 0;
    for (Token token : tokens) {
      if (token.kind() != Token.Kind.PARAMETER) {
        boundTokens.add(preserveDigits(token));
        continue;
      }
      int number =
          token.text().equals("?") ? ++anonymousCount : SqlStatements.getParameterNumber(token);
      if (number > literals.size()) {
        throw new LockstepException(
            ErrorCode.INVALID_SQL,
            "parameter %d has no value: parameterCount=%d".formatted(number, literals.size()));
      }
      maxNumber = Math.max(maxNumber, number);
      boolean followsIn = !boundTokens.isEmpty() && boundTokens.getLast().matches("IN");
      String literal = delimitLiteral(literals.get(number - 1), followsIn);
      boundTokens.add(new Token(Token.Kind.OPAQUE_LITERAL, literal, token.offset(), " "));
    }
    if (maxNumber < literals.size()) {
      throw new LockstepException(
          ErrorCode.INVALID_SQL,
          "the statement uses %d parameters, but %d values were given"
              .formatted(maxNumber, literals.size()));
    }
    return boundTokens;
  }

  /** DuckDB reads a number of more than 38 digits as a DOUBLE, even if the excess is zeros. */
  private static Token preserveDigits(Token token) {
    if (token.kind() != Token.Kind.NUMBER || !LONG_DECIMAL.matcher(token.text()).matches()) {
      return token;
    }
    String literal = SqlLiterals.render(new BigDecimal(token.text()));
    return new Token(Token.Kind.OPAQUE_LITERAL, literal, token.offset(), " ");
  }

  /** After IN, parentheses would make the value the only element of a list. */
  private static String delimitLiteral(String literal, boolean followsIn) {
    if (!followsIn) {
      return "(" + literal + ")";
    }
    return literal.startsWith("([")
        ? literal.substring(1, literal.length() - 1)
        : "coalesce(" + literal + ")";
  }
}
