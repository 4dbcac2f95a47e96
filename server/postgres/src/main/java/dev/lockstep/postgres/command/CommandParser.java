package dev.lockstep.postgres.command;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import com.google.common.primitives.Longs;
import dev.lockstep.postgres.catalog.CatalogRewriter;
import dev.lockstep.postgres.wire.PostgresException;
import dev.lockstep.postgres.wire.SqlState;
import dev.lockstep.sql.lexer.Token;
import dev.lockstep.transaction.sql.SqlStatements;
import dev.lockstep.transaction.sql.StatementKind;
import dev.lockstep.transaction.sql.TokenCursor;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses session and transaction statements. The SQL of queries and writes is parsed elsewhere. */
public final class CommandParser {
  private static final String[] ENGINE_SHOW_STATEMENTS = {
    "SHOW TABLES", "SHOW ALL TABLES", "SHOW SCHEMAS", "SHOW DATABASES", "SHOW CREATE"
  };
  private static final List<String> ISOLATION_LEVELS =
      List.of("SERIALIZABLE", "REPEATABLE READ", "READ COMMITTED", "READ UNCOMMITTED");
  private static final ImmutableMap<String, String> SETTINGS_BY_PHRASE =
      ImmutableMap.of(
          "TIME ZONE", "timezone",
          "SCHEMA", "search_path",
          "NAMES", "client_encoding",
          "TRANSACTION ISOLATION LEVEL", "transaction_isolation");

  private static final List<String> UNLOCK_ALL =
      List.of("SELECT", "pg_advisory_unlock_all", "(", ")");

  private final TokenCursor cursor;

  private CommandParser(List<Token> tokens) {
    this.cursor = new TokenCursor(tokens);
  }

  /** Parses one statement that has no trailing semicolon. */
  public static Command parse(String sql, List<Token> tokens) {
    CommandParser parser = new CommandParser(tokens);
    StatementKind kind = SqlStatements.classify(tokens);
    if (parser.cursor.accept("CREATE INDEX")) {
      return parser.readIndex(sql);
    }
    if (tokens.size() == UNLOCK_ALL.size() && parser.cursor.isAt(String.join(" ", UNLOCK_ALL))) {
      return new Command.UnlockAll();
    }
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
      return new Command.Deallocate(cursor.accept("ALL") ? null : readObjectName());
    } else if (cursor.accept("DISCARD ALL")) {
      return new Command.DiscardAll();
    } else if (cursor.accept("COPY")) {
      return new CopyParser(cursor, sql).readCopy();
    } else if (cursor.accept("SAVEPOINT")) {
      return new Command.Savepoint(readObjectName());
    } else if (cursor.accept("RELEASE SAVEPOINT") || cursor.accept("RELEASE")) {
      return new Command.ReleaseSavepoint(readObjectName());
    } else if (Stream.of("ROLLBACK TO", "ROLLBACK WORK TO", "ROLLBACK TRANSACTION TO")
        .anyMatch(cursor::accept)) {
      cursor.accept("SAVEPOINT");
      return new Command.RollbackToSavepoint(readObjectName());
    } else if (cursor.accept("DECLARE")) {
      return readDeclaration(sql);
    } else if (cursor.accept("FETCH")) {
      return readFetch();
    } else if (cursor.accept("MOVE")) {
      return new Command.Move(readFetch());
    } else if (cursor.accept("CLOSE")) {
      return new Command.CloseCursor(cursor.accept("ALL") ? null : readObjectName());
    } else if (cursor.accept("UNLISTEN *")) {
      return new Command.Unlisten();
    }
    throw SqlState.SYNTAX_ERROR.createError(
        "unknown or unsupported statement: %s", Ascii.truncate(sql, 40, "..."));
  }

  private Command readDeclaration(String sql) {
    String name = readObjectName();
    Stream.of("INSENSITIVE", "ASENSITIVE", "NO SCROLL", "CURSOR", "WITHOUT HOLD")
        .forEach(cursor::accept);
    if (cursor.isAt("BINARY", "SCROLL", "WITH HOLD")) {
      throw createCursorError();
    }
    cursor.expect("FOR");
    return new Command.DeclareCursor(name, cursor.readSource(sql, "a query"));
  }

  private Command.Fetch readFetch() {
    if (cursor.isAt("PRIOR", "FIRST", "LAST", "ABSOLUTE", "RELATIVE", "BACKWARD", "-")) {
      throw createCursorError();
    }
    Stream.of("NEXT", "FORWARD").forEach(cursor::accept);
    Long count =
        cursor.accept("ALL")
            ? Long.valueOf(Long.MAX_VALUE)
            : Longs.tryParse(cursor.acceptToken(Token.Kind.NUMBER).map(Token::text).orElse("1"));
    if (count == null || count == 0) {
      throw createCursorError();
    }
    Stream.of("FROM", "IN").forEach(cursor::accept);
    return new Command.Fetch(readObjectName(), count);
  }

  private static PostgresException createCursorError() {
    return SqlState.FEATURE_NOT_SUPPORTED.createError(
        "a cursor only moves forward within its transaction; write DECLARE name CURSOR FOR query, and FETCH with NEXT, ALL or a positive count");
  }

  private Command readIndex(String sql) {
    if (!cursor.isAt("ON")) {
      cursor.readSource(sql, "an index name", "ON");
    }
    cursor.expect("ON");
    String table = cursor.readSource(sql, "a table name", "(", "USING");
    cursor.accept("USING btree");
    cursor.expect("(");
    String keys = cursor.readSource(sql, "a column");
    cursor.expect(")");
    cursor.expectEnd();
    return new Command.CreateIndex("SELECT 1 FROM " + table + " ORDER BY " + keys);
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

  private String readObjectName() {
    return cursor
        .acceptToken(Token.Kind.WORD)
        .map(word -> Ascii.toLowerCase(word.text()))
        .or(cursor::acceptIdentifier)
        .orElseThrow(() -> cursor.createSyntaxError("a name"));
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
