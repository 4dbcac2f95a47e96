package dev.lockstep.postgres.command;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import dev.lockstep.postgres.catalog.CatalogRewriter;
import dev.lockstep.postgres.wire.SqlState;
import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.sql.lexer.Token;
import dev.lockstep.transaction.sql.SqlStatements;
import dev.lockstep.transaction.sql.StatementKind;
import dev.lockstep.transaction.sql.TokenCursor;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Parses session and transaction statements. The SQL of queries and writes is parsed elsewhere. */
public final class CommandParser {
  private static final String[] ENGINE_SHOW_STATEMENTS = {
    "SHOW TABLES", "SHOW ALL TABLES", "SHOW SCHEMAS", "SHOW DATABASES"
  };
  private static final List<String> ISOLATION_LEVELS =
      List.of("SERIALIZABLE", "REPEATABLE READ", "READ COMMITTED", "READ UNCOMMITTED");
  private static final ImmutableMap<String, String> SETTINGS_BY_PHRASE =
      ImmutableMap.of(
          "TIME ZONE", "timezone",
          "SCHEMA", "search_path",
          "NAMES", "client_encoding",
          "TRANSACTION ISOLATION LEVEL", "transaction_isolation");

  private final TokenCursor cursor;

  private CommandParser(List<Token> tokens) {
    this.cursor = new TokenCursor(tokens);
  }

  /** Parses one statement that has no trailing semicolon. */
  public static Command parse(String sql) {
    List<Token> tokens = Lexer.tokenize(sql);
    CommandParser parser = new CommandParser(tokens);
    StatementKind kind = SqlStatements.classify(sql);
    if (kind.isWrite()) {
      return new Command.Write(kind, sql);
    }
    if (kind == StatementKind.QUERY
        && (!parser.cursor.isAt("SHOW") || parser.cursor.isAt(ENGINE_SHOW_STATEMENTS))) {
      return CatalogRewriter.rewriteQuery(tokens)
          .<Command>map(Command.SystemQuery::new)
          .orElse(new Command.Query(sql));
    }
    Command command = parser.readCommand(kind, sql);
    parser.cursor.expectEnd();
    return command;
  }

  private Command readCommand(StatementKind kind, String sql) {
    if (kind == StatementKind.EMPTY) {
      return new Command.Empty();
    } else if (kind == StatementKind.BEGIN
        || kind == StatementKind.COMMIT
        || kind == StatementKind.ROLLBACK) {
      return readTransactionCommand(kind);
    } else if (cursor.accept("SET")) {
      return readAssignment();
    } else if (cursor.accept("SHOW")) {
      return new Command.Show(cursor.accept("ALL") ? null : readSettingName());
    } else if (cursor.accept("RESET")) {
      return new Command.Reset(cursor.accept("ALL") ? null : readSettingName());
    } else if (cursor.accept("DEALLOCATE PREPARE") || cursor.accept("DEALLOCATE")) {
      return new Command.Deallocate(cursor.accept("ALL") ? null : readStatementName());
    } else if (cursor.accept("DISCARD ALL")) {
      return new Command.DiscardAll();
    } else if (cursor.accept("COPY")) {
      return new CopyParser(cursor).readCopy();
    } else if (cursor.isAt("SAVEPOINT", "RELEASE", "ROLLBACK")) {
      throw SqlState.FEATURE_NOT_SUPPORTED.createError(
          "savepoints and prepared transactions are not supported");
    }
    throw SqlState.SYNTAX_ERROR.createError(
        "unknown or unsupported statement: %s", Ascii.truncate(sql, 40, "..."));
  }

  private Command readTransactionCommand(StatementKind kind) {
    cursor.readIdentifier("a keyword");
    if (!cursor.accept("WORK")) {
      cursor.accept("TRANSACTION");
    }
    if (kind == StatementKind.BEGIN) {
      return new Command.Begin(readTransactionModes());
    }
    cursor.accept("AND NO CHAIN");
    return kind == StatementKind.COMMIT ? new Command.Commit() : new Command.Rollback();
  }

  /** Returns whether the modes say READ ONLY, or null if they leave it open. */
  private @Nullable Boolean readTransactionModes() {
    Boolean isReadOnly = null;
    while (!cursor.isAtEnd()) {
      if (cursor.accept("READ ONLY")) {
        isReadOnly = true;
      } else if (cursor.accept("READ WRITE")) {
        isReadOnly = false;
      } else if (cursor.accept("ISOLATION LEVEL")) {
        // Every transaction is serializable, which satisfies each weaker level.
        if (ISOLATION_LEVELS.stream().noneMatch(cursor::accept)) {
          throw cursor.createSyntaxError("an isolation level");
        }
      } else if (!cursor.accept(",")
          && !cursor.accept("NOT DEFERRABLE")
          && !cursor.accept("DEFERRABLE")) {
        throw cursor.createSyntaxError("a transaction mode");
      }
    }
    return isReadOnly;
  }

  private Command readAssignment() {
    if (cursor.accept("SESSION CHARACTERISTICS AS TRANSACTION")) {
      return readModeAssignment("default_transaction_", /* isLocal= */ false);
    }
    boolean isLocal = !cursor.accept("SESSION") && cursor.accept("LOCAL");
    if (cursor.accept("TRANSACTION")) {
      return readModeAssignment("transaction_", /* isLocal= */ true);
    }
    boolean isPhrase = SETTINGS_BY_PHRASE.keySet().stream().anyMatch(cursor::isAt);
    String name = readSettingName();
    if (!cursor.accept("TO") && !cursor.accept("=") && !isPhrase) {
      throw cursor.createSyntaxError("TO or =");
    }
    String value =
        cursor.accept("DEFAULT") || (isPhrase && cursor.accept("LOCAL"))
            ? null
            : String.join(", ", cursor.readList(this::readValue));
    return new Command.Assign(name, value, isLocal);
  }

  private Command readModeAssignment(String prefix, boolean isLocal) {
    Boolean isReadOnly = readTransactionModes();
    return isReadOnly == null
        ? new Command.Assign(prefix + "isolation", null, isLocal)
        : new Command.Assign(prefix + "read_only", isReadOnly.toString(), isLocal);
  }

  private String readSettingName() {
    for (Map.Entry<String, String> entry : SETTINGS_BY_PHRASE.entrySet()) {
      if (cursor.accept(entry.getKey())) {
        return entry.getValue();
      }
    }
    String name = cursor.readIdentifier("the name of a setting");
    return cursor.accept(".") ? name + "." + cursor.readIdentifier("the name of a setting") : name;
  }

  private String readStatementName() {
    return cursor
        .acceptToken(Token.Kind.WORD)
        .map(word -> Ascii.toLowerCase(word.text()))
        .or(cursor::acceptIdentifier)
        .orElseThrow(() -> cursor.createSyntaxError("the name of a prepared statement"));
  }

  private String readValue() {
    String sign = cursor.accept("-") ? "-" : "";
    return sign
        + cursor
            .acceptToken(Token.Kind.NUMBER)
            .or(() -> cursor.acceptToken(Token.Kind.STRING))
            .map(Token::getUnquotedText)
            .or(cursor::acceptIdentifier)
            .orElseThrow(() -> cursor.createSyntaxError("a value"));
  }
}
