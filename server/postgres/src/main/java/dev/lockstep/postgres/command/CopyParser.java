package dev.lockstep.postgres.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.postgres.copy.BackslashEscapes;
import dev.lockstep.postgres.copy.CopyOptions;
import dev.lockstep.postgres.wire.PostgresException;
import dev.lockstep.postgres.wire.SqlState;
import dev.lockstep.sql.lexer.Token;
import dev.lockstep.transaction.sql.TokenCursor;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Parses COPY, with its options in parentheses or in the older syntax without them. */
final class CopyParser {
  private final TokenCursor cursor;
  private final String sql;
  private final Map<String, String> options = new HashMap<>();

  CopyParser(TokenCursor cursor, String sql) {
    this.sql = sql;
    this.cursor = cursor;
  }

  /** Reads the statement after its first keyword. */
  Command readCopy() {
    if (cursor.accept("(")) {
      String query = cursor.readSource(sql, "a query");
      cursor.expect(")");
      return readDestination(query);
    }
    String dataset = null;
    String table = cursor.readIdentifier("a table name");
    if (cursor.accept(".")) {
      dataset = table;
      table = cursor.readIdentifier("a table name");
    }
    List<String> columns = cursor.isAt("(") ? cursor.readColumnList() : List.of();
    if (!cursor.accept("FROM STDIN")) {
      return readDestination(
          "SELECT %s FROM %s"
              .formatted(
                  columns.isEmpty()
                      ? "*"
                      : String.join(", ", Lists.transform(columns, Identifiers::quote)),
                  dataset == null
                      ? Identifiers.quote(table)
                      : new TableName(dataset, table).toSql()));
    }
    readOptions();
    return new Command.Copy(dataset, table, columns, CopyOptions.parse(options), isBinary());
  }

  private Command readDestination(String query) {
    if (!cursor.accept("TO STDOUT")) {
      throw createUnsupportedError();
    }
    readOptions();
    return new Command.CopyOut(query, CopyOptions.parse(options), isBinary());
  }

  private boolean isBinary() {
    return Ascii.equalsIgnoreCase(options.getOrDefault("format", ""), "binary");
  }

  private void readOptions() {
    cursor.accept("WITH");
    if (cursor.accept("(")) {
      do {
        String name = cursor.readIdentifier("an option");
        addOption(name, cursor.isAt(",", ")") ? "true" : readValue());
      } while (cursor.accept(","));
      cursor.expect(")");
    } else {
      readLegacyOptions();
    }
  }

  private void readLegacyOptions() {
    while (!cursor.isAtEnd()) {
      String name = Ascii.toLowerCase(cursor.readIdentifier("an option"));
      cursor.accept("AS");
      switch (name) {
        case "csv", "binary" -> addOption("format", name);
        case "header" -> addOption(name, "true");
        default -> addOption(name, readValue());
      }
    }
  }

  private void addOption(String name, String value) {
    if (options.put(Ascii.toLowerCase(name), value) != null) {
      throw SqlState.SYNTAX_ERROR.createError("COPY option %s occurs twice", name);
    }
  }

  private String readValue() {
    return cursor
        .acceptToken(Token.Kind.STRING)
        .or(() -> cursor.acceptToken(Token.Kind.NUMBER))
        .map(Token::getUnquotedText)
        .or(() -> cursor.acceptToken(Token.Kind.OPAQUE_LITERAL).map(CopyParser::parseEscapeString))
        .or(cursor::acceptIdentifier)
        .orElseThrow(() -> cursor.createSyntaxError("the value of an option"));
  }

  /** Parses a literal such as {@code E'\t'}. */
  private static String parseEscapeString(Token literal) {
    String text = literal.text();
    if (text.startsWith("$")) {
      throw SqlState.SYNTAX_ERROR.createError("write the value of a COPY option in single quotes");
    }
    byte[] escaped = text.substring(2, text.length() - 1).replace("''", "'").getBytes(UTF_8);
    return BackslashEscapes.decode(escaped, 0, escaped.length);
  }

  private static PostgresException createUnsupportedError() {
    return SqlState.FEATURE_NOT_SUPPORTED.createError(
        "COPY supports only FROM STDIN and TO STDOUT; use psql's \\copy for a file");
  }
}
