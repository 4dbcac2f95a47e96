package dev.lockstep.postgres.session;

import com.google.common.collect.Lists;
import dev.lockstep.postgres.command.Command;
import dev.lockstep.postgres.wire.MessageWriter;
import dev.lockstep.query.Cancellation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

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
  private final InsertTemplate template;
  private final MessageWriter writer;
  private final List<Row> rows = new ArrayList<>();
  private long byteCount;

  private InsertBatch(Portal portal, InsertTemplate template, MessageWriter writer) {
    this.firstPortal = portal;
    this.statement = portal.getStatement();
    this.template = template;
    this.writer = writer;
    rows.add(new Row(portal.getParameters(), () -> {}));
  }

  /** Starts a batch if the statement is an {@link InsertTemplate}. */
  static Optional<InsertBatch> startBatch(Portal portal, MessageWriter writer) {
    return InsertTemplate.parseStatement(portal.getStatement())
        .map(template -> new InsertBatch(portal, template, writer));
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
  void insertRows(WriteRunner writes) {
    firstPortal.markRun();
    insertRows(writes, rows);
  }

  /** A failed batch changes nothing, so bisection finds the first row that fails. */
  private void insertRows(WriteRunner writes, List<Row> part) {
    Cancellation cancellation = firstPortal.getCancellation();
    if (part.size() == 1) {
      Row row = part.getFirst();
      row.acknowledgment().run();
      writer.sendCommandComplete(
          writes.runWrite(
              (Command.Write) statement.getCommand(), statement, row.parameters(), cancellation));
      return;
    }
    BitSet skippedIndexes;
    try {
      skippedIndexes =
          writes.runBatch(template, Lists.transform(part, Row::parameters), cancellation);
    } catch (RuntimeException _) {
      insertRows(writes, part.subList(0, part.size() / 2));
      insertRows(writes, part.subList(part.size() / 2, part.size()));
      return;
    }
    for (int index = 0; index < part.size(); index++) {
      part.get(index).acknowledgment().run();
      writer.sendCommandComplete(skippedIndexes.get(index) ? "INSERT 0 0" : "INSERT 0 1");
    }
  }
}
