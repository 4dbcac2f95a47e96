package dev.lockstep.postgres.session;

import com.google.common.collect.Iterables;
import dev.lockstep.postgres.wire.MessageWriter;
import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.sql.lexer.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Runs pipelined executions of a one-row INSERT as one statement. Drivers send a batch that way,
 * and each statement costs a DuckDB session and a file. Not thread-safe.
 */
final class InsertBatch {
  private static final int MAX_VALUE_COUNT = 10_000;
  private static final int MAX_BYTES = 4 << 20;

  /** One execution, and the action that sends the responses that precede its completion. */
  private record Row(List<Parameter> parameters, Runnable acknowledgment) {}

  private final Portal firstPortal;
  private final ParsedStatement statement;
  private final List<Token> tupleTokens;
  private final MessageWriter writer;
  private final List<Row> rows = new ArrayList<>();
  private long byteCount;

  private InsertBatch(Portal portal, List<Token> tupleTokens, MessageWriter writer) {
    this.firstPortal = portal;
    this.statement = portal.getStatement();
    this.tupleTokens = tupleTokens;
    this.writer = writer;
    rows.add(new Row(portal.getParameters(), () -> {}));
  }

  /** Starts a batch if the statement ends with VALUES and one row, which reads no table. */
  static Optional<InsertBatch> startBatch(Portal portal, MessageWriter writer) {
    List<Token> tokens = Lexer.tokenize(portal.getStatement().getSql());
    int start = Iterables.indexOf(tokens, token -> token.matches("VALUES")) + 1;
    if (start < 2
        || !tokens.get(1).matches("INTO")
        || tokens.stream()
            .anyMatch(
                token -> Stream.of("SELECT", "FROM", "TABLE", "WITH").anyMatch(token::matches))) {
      return Optional.empty();
    }
    int end = start;
    for (int depth = 0; end < tokens.size() && (end == start || depth > 0); end++) {
      depth += tokens.get(end).getNestingChange();
    }
    return end == tokens.size() && tokens.getLast().matches(")")
        ? Optional.of(new InsertBatch(portal, tokens.subList(start, end), writer))
        : Optional.empty();
  }

  boolean hasCapacity() {
    return (rows.size() + 1) * Math.max(1, statement.getParameterCount()) <= MAX_VALUE_COUNT
        && byteCount < MAX_BYTES;
  }

  void addRow(Portal portal, int bindBytes, Runnable acknowledgment) {
    rows.add(new Row(portal.getParameters(), acknowledgment));
    byteCount += bindBytes + statement.getSql().length();
  }

  /** Inserts the rows, and sends the responses that separate executions would have. */
  void insertRows(CommandRunner commands) {
    firstPortal.markRun();
    insertRows(commands, rows);
  }

  /** A failed statement changes nothing, so bisection finds the first row that fails. */
  private void insertRows(CommandRunner commands, List<Row> part) {
    List<Parameter> parameters = new ArrayList<>();
    part.forEach(row -> parameters.addAll(row.parameters()));
    try {
      commands.runCommand(
          statement.parseRepetition(renderSql(part.size()), part.size()),
          parameters,
          firstPortal.getCancellation());
    } catch (RuntimeException e) {
      if (part.size() == 1) {
        part.getFirst().acknowledgment().run();
        throw e;
      }
      insertRows(commands, part.subList(0, part.size() / 2));
      insertRows(commands, part.subList(part.size() / 2, part.size()));
      return;
    }
    for (Row row : part) {
      row.acknowledgment().run();
      writer.sendCommandComplete("INSERT 0 1");
    }
  }

  private String renderSql(int rowCount) {
    StringBuilder sql = new StringBuilder(statement.getSql());
    for (int rowIndex = 1; rowIndex < rowCount; rowIndex++) {
      sql.append(',');
      for (Token token : tupleTokens) {
        int number = ParsedStatement.getParameterNumber(token);
        sql.append(token.separator())
            .append(
                number == 0
                    ? token.text()
                    : "$" + (number + rowIndex * statement.getParameterCount()));
      }
    }
    return sql.toString();
  }
}
