package dev.lockstep.transaction.sql;

import com.google.common.collect.ImmutableMap;
import com.google.common.primitives.Ints;
import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.sql.lexer.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Splits scripts and classifies statements without parsing or binding them. */
public final class SqlStatements {
  /** The first matching phrase decides. */
  private static final ImmutableMap<StatementKind, List<String>> LEADING_PHRASES =
      ImmutableMap.<StatementKind, List<String>>builder()
          .put(
              StatementKind.QUERY,
              List.of(
                  "SELECT",
                  "FROM",
                  "VALUES",
                  "TABLE",
                  "(",
                  "SHOW",
                  "DESCRIBE",
                  "DESC",
                  "SUMMARIZE",
                  "EXPLAIN",
                  "PIVOT",
                  "UNPIVOT"))
          .put(
              StatementKind.UNSUPPORTED,
              List.of(
                  "ROLLBACK TO",
                  "ROLLBACK WORK TO",
                  "ROLLBACK TRANSACTION TO",
                  "ROLLBACK PREPARED",
                  "COMMIT PREPARED"))
          .put(StatementKind.BEGIN, List.of("BEGIN", "START TRANSACTION"))
          .put(StatementKind.COMMIT, List.of("COMMIT", "END"))
          .put(StatementKind.ROLLBACK, List.of("ROLLBACK", "ABORT"))
          .put(StatementKind.SESSION, List.of("SET", "RESET", "DISCARD", "DEALLOCATE"))
          .put(StatementKind.INSERT, List.of("INSERT"))
          .put(StatementKind.UPDATE, List.of("UPDATE"))
          .put(StatementKind.DELETE, List.of("DELETE"))
          .put(StatementKind.MERGE, List.of("MERGE"))
          .put(StatementKind.TRUNCATE, List.of("TRUNCATE"))
          .put(StatementKind.CREATE_POLICY, List.of("CREATE POLICY"))
          .put(StatementKind.DROP_POLICY, List.of("DROP POLICY"))
          .put(StatementKind.CREATE_BRANCH, List.of("CREATE BRANCH"))
          .put(StatementKind.DROP_BRANCH, List.of("DROP BRANCH"))
          .put(StatementKind.PUBLISH_BRANCH, List.of("PUBLISH BRANCH"))
          .put(StatementKind.REVERT_VERSION, List.of("REVERT VERSION"))
          .put(StatementKind.CREATE_SCHEMA, List.of("CREATE SCHEMA"))
          .put(StatementKind.DROP_SCHEMA, List.of("DROP SCHEMA"))
          .put(StatementKind.CREATE_TABLE, List.of("CREATE TABLE", "CREATE OR REPLACE TABLE"))
          .put(StatementKind.ALTER_TABLE, List.of("ALTER TABLE"))
          .put(StatementKind.DROP_TABLE, List.of("DROP TABLE"))
          .put(StatementKind.CREATE_VIEW, List.of("CREATE VIEW", "CREATE OR REPLACE VIEW"))
          .put(StatementKind.DROP_VIEW, List.of("DROP VIEW"))
          .put(
              StatementKind.CREATE_MATERIALIZED_VIEW,
              List.of("CREATE MATERIALIZED VIEW", "CREATE OR REPLACE MATERIALIZED VIEW"))
          .put(StatementKind.DROP_MATERIALIZED_VIEW, List.of("DROP MATERIALIZED VIEW"))
          .buildOrThrow();

  private SqlStatements() {}

  /** Returns the non-empty statements of {@code script}, without their semicolons. */
  public static List<String> split(String script) {
    List<String> statements = new ArrayList<>();
    int start = -1;
    int end = -1;
    for (Token token : Lexer.tokenize(script)) {
      if (!token.matches(";")) {
        start = start < 0 ? token.offset() : start;
        end = token.offset() + token.text().length();
      } else if (start >= 0) {
        statements.add(script.substring(start, end));
        start = -1;
      }
    }
    if (start >= 0) {
      statements.add(script.substring(start, end));
    }
    return statements;
  }

  /**
   * Cuts {@code script} into at least one part, each with one statement at most and with the
   * comments around it. Comments after the last semicolon belong to the last statement.
   */
  public static List<String> splitWithComments(String script) {
    List<String> parts = new ArrayList<>();
    int start = 0;
    int end = 0;
    boolean isInStatement = false;
    for (Token token : script.contains(";") ? Lexer.tokenize(script) : List.<Token>of()) {
      if (token.matches(";")) {
        end = isInStatement ? token.getEndOffset() : end;
      } else if (end > start) {
        parts.add(script.substring(start, end));
        start = end;
      }
      isInStatement = !token.matches(";");
    }
    parts.add(script.substring(start));
    return parts;
  }

  /** Returns the kind of one statement. */
  public static StatementKind classify(String sql) {
    return classify(Lexer.tokenize(sql));
  }

  public static StatementKind classify(List<Token> tokens) {
    TokenCursor cursor = new TokenCursor(tokens);
    if (cursor.isAtEnd() || cursor.isAt(";")) {
      return StatementKind.EMPTY;
    }
    if (cursor.isAt("WITH")) {
      readWithClause(cursor);
    }
    return classify(cursor);
  }

  static StatementKind classify(TokenCursor cursor) {
    for (Map.Entry<StatementKind, List<String>> entry : LEADING_PHRASES.entrySet()) {
      for (String phrase : entry.getValue()) {
        if (cursor.isAt(phrase)) {
          return entry.getKey();
        }
      }
    }
    return StatementKind.UNSUPPORTED;
  }

  static int getParameterNumber(Token parameter) {
    Integer number = Ints.tryParse(parameter.text().substring(1));
    if (number == null || number < 1) {
      throw Lexer.createError("expected a parameter such as $1", parameter.offset());
    }
    return number;
  }

  /** Reads {@code WITH} and its common table expressions. */
  static SqlFragment readWithClause(TokenCursor cursor) {
    int start = cursor.getPosition();
    do {
      cursor.readFragment("a common table expression", "AS");
      cursor.expect("AS");
      cursor.accept("NOT");
      cursor.accept("MATERIALIZED");
      cursor.expect("(");
      cursor.readFragment("a query");
      cursor.expect(")");
    } while (cursor.accept(","));
    return cursor.getFragmentSince(start);
  }
}
