package dev.lockstep.postgres.command;

import dev.lockstep.postgres.type.PostgresType;
import dev.lockstep.postgres.type.ScalarType;
import dev.lockstep.postgres.type.TextDecoder;
import dev.lockstep.query.duckdb.SqlLiterals;
import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.sql.lexer.Token;
import java.time.ZoneOffset;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Translates two literals that drivers write when they inline a parameter, and that the engine
 * would silently misread: {@code '\x0102'::bytea} as three bytes, and {@code '0.12345'::numeric} as
 * a number with three decimals.
 */
public final class InlinedParameters {
  private static final Pattern HEX_LITERAL = Pattern.compile("'\\\\x\\p{XDigit}*'");
  private static final PostgresType BYTEA = new PostgresType(ScalarType.BYTEA, false, -1);
  private static final PostgresType NUMERIC = new PostgresType(ScalarType.NUMERIC, false, -1);

  private InlinedParameters() {}

  public static String rewriteLiterals(String sql) {
    if (!sql.contains("'::")) {
      return sql;
    }
    List<Token> tokens = Lexer.tokenize(sql);
    StringBuilder result = new StringBuilder();
    int copiedLength = 0;
    for (int index = 0; index + 2 < tokens.size(); index++) {
      Token literal = tokens.get(index);
      Token type = tokens.get(index + 2);
      boolean hasModifier =
          index + 3 < tokens.size() && tokens.get(index + 3).getNestingChange() > 0;
      if (literal.kind() != Token.Kind.STRING
          || !tokens.get(index + 1).matches("::")
          || hasModifier) {
        continue;
      }
      boolean isBytea = type.matches("bytea") && HEX_LITERAL.matcher(literal.text()).matches();
      if (isBytea || type.matches("numeric")) {
        Object value =
            TextDecoder.decode(
                isBytea ? BYTEA : NUMERIC, literal.getUnquotedText(), ZoneOffset.UTC);
        result
            .append(sql, copiedLength, literal.offset())
            .append(' ')
            .append(SqlLiterals.render(value));
        copiedLength = type.offset() + type.text().length();
      }
    }
    return result.append(sql, copiedLength, sql.length()).toString();
  }
}
