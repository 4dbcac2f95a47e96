package dev.lockstep.sql.postgres.parser;

import dev.lockstep.sql.postgres.Context;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.cast.Coercions;
import dev.lockstep.sql.postgres.scope.Scope;
import java.math.BigDecimal;
import java.util.Set;

/** Translates TABLESAMPLE. A bare number is a percentage in PostgreSQL, and rows in DuckDB. */
record SampleParser(Cursor cursor, Context context) {
  private static final BigDecimal MAX_PERCENTAGE = BigDecimal.valueOf(100);

  /** Reads the clause. One in DuckDB's syntax ends before any of {@code terminators}. */
  String readClause(Set<String> terminators) {
    int start = cursor.getPosition();
    if (cursor.accept("tablesample", "system", "(")
        || cursor.accept("tablesample", "bernoulli", "(")) {
      int argumentStart = cursor.getPosition();
      cursor.copyUntil(Set.of("percent", "rows", "%"));
      if (cursor.isAt(")")) {
        cursor.setPosition(argumentStart);
        return readPercentage();
      }
    }
    cursor.setPosition(start);
    return cursor.copyUntil(terminators);
  }

  /** DuckDB's SYSTEM selects blocks of 2,048 rows, which are much larger than a page. */
  private String readPercentage() {
    Expression argument =
        Coercions.resolveUnknown(
            context,
            new ExpressionParser(cursor, context, new Scope(null)).readExpression(),
            SqlType.REAL);
    cursor.expect(")");
    if (cursor.isAt("repeatable")) {
      throw DialectException.createUnsupported("REPEATABLE", "filter on a hash of the key");
    }
    BigDecimal percentage =
        argument.isUnboundParameter()
            ? MAX_PERCENTAGE
            : argument
                .findNumber()
                .orElseThrow(
                    () ->
                        DialectException.createUnsupported(
                            "a computed sample percentage", "write a literal or a parameter"));
    if (percentage.signum() < 0 || percentage.compareTo(MAX_PERCENTAGE) > 0) {
      throw new DialectException("22023", "sample percentage must be between 0 and 100");
    }
    return " TABLESAMPLE bernoulli(" + percentage.doubleValue() + " PERCENT)";
  }
}
