package dev.lockstep.postgres.session;

import dev.lockstep.postgres.command.Command;
import dev.lockstep.postgres.dialect.Dialect;
import dev.lockstep.postgres.wire.MessageWriter;
import dev.lockstep.postgres.wire.SqlState;
import dev.lockstep.query.Cancellation;
import java.time.ZoneId;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A statement with the values of its parameters, and its open result. Not thread-safe. */
final class Portal {
  private final ParsedStatement statement;
  private final List<Parameter> parameters;
  private final Formats resultFormats;
  private final MessageWriter writer;
  private final Cancellation cancellation;
  private @Nullable Rows rows;
  private @Nullable RuntimeException startFailure;
  private boolean hasRun;
  private boolean hasFailed;

  Portal(
      ParsedStatement statement,
      List<Parameter> parameters,
      Formats resultFormats,
      MessageWriter writer,
      Cancellation cancellation) {
    this.cancellation = cancellation;
    this.statement = statement;
    this.parameters = parameters;
    this.resultFormats = resultFormats;
    this.writer = writer;
  }

  ParsedStatement getStatement() {
    return statement;
  }

  List<Parameter> getParameters() {
    return parameters;
  }

  Command getCommand() {
    return statement.getCommand();
  }

  Cancellation getCancellation() {
    return cancellation;
  }

  /** Starts the query if necessary, because only its result has the exact types. */
  void describeResult(Command.WithRows command, QueryRunner queries) {
    sendDescription(
        new RowSender(
            writer, openRows(command, queries).columns(), resultFormats, queries.getTimeZone()));
  }

  /** Starts a query that has only been bound. Its first fetch reports a failure. */
  void startQuery(QueryRunner queries) {
    if (!hasRun
        && getCommand() instanceof Command.WithRows command
        && (command instanceof Command.Query || command instanceof Command.SystemQuery)) {
      try {
        var _ = openRows(command, queries);
      } catch (RuntimeException e) {
        startFailure = e;
      }
    }
  }

  /** Runs a query outside any transaction, and sends its whole result. Returns the row count. */
  long runRouted(QueryRunner queries, boolean sendsDescription) {
    hasRun = true;
    AtomicLong rowCount = new AtomicLong();
    queries.runRouted(
        bindStatement(queries),
        statement.getSelector(),
        cancellation,
        result ->
            rowCount.set(
                sendRows(result, Long.MAX_VALUE, sendsDescription, queries.getTimeZone())));
    return rowCount.get();
  }

  /** Sends the next rows of a query in the session's transaction. Returns their number. */
  long fetchRows(
      Command.WithRows command, QueryRunner queries, long maxRowCount, boolean sendsDescription) {
    return sendRows(
        openRows(command, queries), maxRowCount, sendsDescription, queries.getTimeZone());
  }

  /** Runs a command without a result, and returns its tag. */
  String runCommand(CommandRunner commands) {
    markRun();
    return commands.runCommand(statement, parameters, cancellation);
  }

  void markRun() {
    if (hasRun) {
      throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.createError("the portal has already run");
    }
    hasRun = true;
  }

  /** Starts the query if necessary, and returns a view of its next {@code maxRowCount} rows. */
  Rows openNextRows(QueryRunner queries, long maxRowCount) {
    if (!(getCommand() instanceof Command.WithRows command) || command instanceof Command.Fetch) {
      throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.createError("the portal has no query");
    }
    Rows result = openRows(command, queries);
    AtomicLong remainingCount = new AtomicLong(maxRowCount);
    return new Rows(
        result.columns(),
        () -> remainingCount.getAndDecrement() > 0 ? result.reader().get() : null,
        () -> {});
  }

  /** A portal can outlive its failure through a savepoint, and must not then skip rows. */
  void markFailed() {
    hasFailed = true;
  }

  void close() {
    if (rows != null) {
      rows.closer().run();
    }
  }

  private Dialect.Statement bindStatement(QueryRunner queries) {
    return queries
        .createStatement(statement.getSql(), statement.bindParameters(parameters))
        .withTokens(statement.getRetainedTokens());
  }

  private Rows openRows(Command.WithRows command, QueryRunner queries) {
    if (hasFailed) {
      throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.createError("the portal has failed");
    }
    if (startFailure != null) {
      throw startFailure;
    }
    if (rows == null) {
      rows =
          queries.openRows(command, bindStatement(queries), statement.getSelector(), cancellation);
    }
    return rows;
  }

  private long sendRows(Rows result, long maxRowCount, boolean sendsDescription, ZoneId zone) {
    RowSender sender = new RowSender(writer, result.columns(), resultFormats, zone);
    if (sendsDescription) {
      sendDescription(sender);
    }
    return sender.sendRows(
        result,
        maxRowCount,
        Objects.requireNonNullElse(statement.getDescribedShape(), sender.getShape()));
  }

  private void sendDescription(RowSender sender) {
    sender.sendDescription();
    statement.setDescribedShape(sender.getShape());
  }
}
