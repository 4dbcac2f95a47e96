package dev.lockstep.postgres.session;

import dev.lockstep.postgres.command.Command;
import dev.lockstep.postgres.wire.Message;
import dev.lockstep.postgres.wire.MessageReader;
import dev.lockstep.postgres.wire.MessageWriter;
import dev.lockstep.postgres.wire.PostgresException;
import dev.lockstep.postgres.wire.SqlState;
import dev.lockstep.query.Cancellation;
import dev.lockstep.query.StatementDescription;
import dev.lockstep.server.service.Admission;
import dev.lockstep.sql.lexer.TokenizedStatement;
import dev.lockstep.transaction.sql.StatementKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Handles the messages of the simple and the extended query protocol. */
final class QueryProtocol {
  private static final int MAX_CLEANUP_BYTES = 256;
  private static final char STATEMENT_TARGET = 'S';
  private static final char PORTAL_TARGET = 'P';

  private final MessageReader reader;
  private final MessageWriter writer;
  private final TransactionBlock block;
  private final NamedObjects objects;
  private final QueryRunner queries;
  private final CommandRunner commands;
  private final WriteRunner writes;
  private final Supplier<Admission.Ticket> admitter;
  private volatile @Nullable Cancellation activeCancellation;
  private volatile boolean isCancelRequested;

  QueryProtocol(
      MessageReader reader,
      MessageWriter writer,
      TransactionBlock block,
      NamedObjects objects,
      QueryRunner queries,
      CommandRunner commands,
      WriteRunner writes,
      Supplier<Admission.Ticket> admitter) {
    this.admitter = admitter;
    this.writes = writes;
    this.reader = reader;
    this.writer = writer;
    this.block = block;
    this.objects = objects;
    this.queries = queries;
    this.commands = commands;
  }

  /**
   * Cancels the running statement and, since a request can overtake its statement, the later ones
   * up to {@link #discardCancelRequest}. May be called from any thread.
   */
  void cancelStatement() {
    isCancelRequested = true;
    Optional.ofNullable(activeCancellation).ifPresent(Cancellation::cancel);
  }

  /** Returns whether the running statement was cancelled. May be called from any thread. */
  boolean isCancelled() {
    return Optional.ofNullable(activeCancellation).filter(Cancellation::isCancelled).isPresent();
  }

  void discardCancelRequest() {
    isCancelRequested = false;
  }

  private void activateCancellation(Cancellation cancellation) {
    activeCancellation = cancellation;
    if (isCancelRequested) {
      cancellation.cancel();
    }
  }

  /** Runs the statements of a Query message, in one transaction unless they say otherwise. */
  void handleQuery(Message message) {
    String script = message.readString();
    message.expectEnd();
    objects.removeStatement("");

    // Nothing runs unless every statement parses.
    List<ParsedStatement> statements =
        TokenizedStatement.splitScript(script).stream()
            .map(source -> new ParsedStatement(source, new int[0]))
            .toList();
    if (statements.size() > 1) {
      statements.forEach(ParsedStatement::releaseTokens);
    }
    try (var _ = admitStatements(statements)) {
      runScript(statements);
    }
  }

  /** Overload refuses no cleanup, whose error a client would take for that of its last write. */
  private Admission.Ticket admitStatements(List<ParsedStatement> statements) {
    return statements.stream().allMatch(statement -> statement.getCommand().isCleanup())
        ? () -> {}
        : admitter.get();
  }

  private void runScript(List<ParsedStatement> statements) {
    for (int index = 0; index < statements.size(); index++) {
      if (statements.size() > 1) {
        block.beginImplicit();
      }
      Portal portal =
          new Portal(statements.get(index), List.of(), Formats.TEXT, writer, new Cancellation());
      objects.addPortal("", portal, 0);
      Runnable completion =
          runPortal(portal, Long.MAX_VALUE, /* sendsDescription= */ true, () -> {});
      objects.removePortal("");
      // A failed commit must take the place of the last completion.
      if (index == statements.size() - 1) {
        block.commitUnlessExplicit();
      }
      completion.run();
    }
  }

  void handleParse(Message message) {
    String name = message.readString();
    String sql = message.readString();
    int[] parameterOids = new int[message.readUnsignedShort()];
    Arrays.setAll(parameterOids, _ -> message.readInt());
    message.expectEnd();
    ParsedStatement statement = new ParsedStatement(sql, parameterOids);
    if (!name.isEmpty()) {
      statement.releaseTokens();
    }
    block.checkAllowed(statement.getCommand());
    int sizeBytes = message.getLength() + statement.getParameterCount() * Integer.BYTES;
    objects.addStatement(
        name, statement, sizeBytes, freesMemory(statement.getCommand(), sizeBytes));
    writer.sendEmptyMessage(MessageWriter.PARSE_COMPLETE);
  }

  void handleBind(Message message) {
    String portalName = message.readString();
    Portal portal = readPortal(message, /* infersTypes= */ true);
    int sizeBytes = message.getLength();
    objects.addPortal(
        portalName, portal, freesMemory(portal.getCommand(), sizeBytes) ? 0 : sizeBytes);
    writer.sendEmptyMessage(MessageWriter.BIND_COMPLETE);
  }

  /** A session without memory must be able to end its transaction, and to free some. */
  private static boolean freesMemory(Command command, int sizeBytes) {
    return (command.isCleanup() || command instanceof Command.Commit)
        && sizeBytes <= MAX_CLEANUP_BYTES;
  }

  /** Reads a Bind message after the name of its portal. */
  private Portal readPortal(Message message, boolean infersTypes) {
    ParsedStatement statement = objects.getStatement(message.readString());
    block.checkAllowed(statement.getCommand());
    Formats formats = Formats.read(message);
    int parameterCount = message.readUnsignedShort();
    if (parameterCount != statement.getParameterCount()) {
      throw SqlState.PROTOCOL_VIOLATION.createError(
          "Bind has %d parameters, but the statement has %d",
          parameterCount, statement.getParameterCount());
    }
    formats.checkValueCount(parameterCount);
    List<byte @Nullable []> values = new ArrayList<>();
    boolean needsTypes = false;
    for (int index = 0; index < parameterCount; index++) {
      int length = message.readInt();
      values.add(length == -1 ? null : message.readBytes(length));
      needsTypes |= length != -1 && formats.isBinary(index) && statement.isUntypedParameter(index);
    }
    if (needsTypes && infersTypes) {
      inferParameterTypes(statement);
    }
    List<Parameter> parameters = new ArrayList<>();
    for (int index = 0; index < parameterCount; index++) {
      byte[] value = values.get(index);
      parameters.add(
          value == null
              ? Parameter.NULL
              : statement.decodeParameter(
                  index, value, formats.isBinary(index), queries.getTimeZone()));
    }
    Formats resultFormats = Formats.read(message);
    message.expectEnd();
    return new Portal(statement, parameters, resultFormats, writer, new Cancellation());
  }

  /** PostgreSQL infers types at Parse, so a client that knows them need not send Describe. */
  private void inferParameterTypes(ParsedStatement statement) {
    Cancellation cancellation = new Cancellation();
    try (var _ = admitStatements(List.of(statement))) {
      runCancellable(
          cancellation,
          () ->
              statement.resolveParameterTypes(
                  queries.describe(statement, cancellation).parameterTypes()));
    }
  }

  void handleDescribe(Message message) {
    boolean isPortal = readIsPortal(message);
    String name = message.readString();
    message.expectEnd();
    if (!isPortal) {
      ParsedStatement statement = objects.getStatement(name);
      try (var _ = admitStatements(List.of(statement))) {
        describeStatement(statement);
      }
      return;
    }
    Portal portal = objects.getPortal(name);
    if (!(portal.getCommand() instanceof Command.WithRows command)) {
      writer.sendEmptyMessage(MessageWriter.NO_DATA);
      return;
    }
    Message next = reader.peekMessage();
    if (next.getType() == Message.EXECUTE && next.readString().equals(name)) {
      // The usual case. The result describes itself, so the query is bound only once.
      executePortal(reader.readMessage(), /* sendsDescription= */ true);
    } else {
      try (var _ = admitStatements(List.of(portal.getStatement()))) {
        runCancellable(portal.getCancellation(), () -> portal.describeResult(command, queries));
      }
    }
  }

  private void describeStatement(ParsedStatement statement) {
    block.checkAllowed(statement.getCommand());
    Cancellation cancellation = new Cancellation();
    runCancellable(
        cancellation,
        () -> {
          StatementDescription description = queries.describe(statement, cancellation);
          sendParameterDescription(statement, description.parameterTypes());
          if (!(statement.getCommand() instanceof Command.WithRows)) {
            writer.sendEmptyMessage(MessageWriter.NO_DATA);
            return;
          }
          RowSender sender =
              new RowSender(writer, description.columns(), Formats.TEXT, queries.getTimeZone());
          sender.sendDescription();
          statement.setDescribedShape(sender.getShape());
        });
  }

  private void sendParameterDescription(ParsedStatement statement, List<String> inferredTypes) {
    statement.resolveParameterTypes(inferredTypes);
    writer.startMessage('t').putShort(statement.getParameterCount());
    for (int index = 0; index < statement.getParameterCount(); index++) {
      writer.putInt(statement.getParameterOid(index));
    }
    writer.finishMessage();
  }

  void handleExecute(Message message) {
    executePortal(message, /* sendsDescription= */ false);
  }

  private void executePortal(Message message, boolean sendsDescription) {
    Portal portal = objects.getPortal(message.readString());
    int maxRowCount = message.readInt();
    message.expectEnd();
    try (var _ = admitStatements(List.of(portal.getStatement()))) {
      executePortal(portal, maxRowCount, sendsDescription);
    }
  }

  private void executePortal(Portal portal, int maxRowCount, boolean sendsDescription) {
    if (!(portal.getCommand() instanceof Command.Copy)) {
      beginImplicitUnlessSync();
    }
    Optional<InsertBatch> batch =
        portal.getCommand() instanceof Command.Write write
                && write.kind() == StatementKind.INSERT
                && block.canCombineWrites()
                && reader.peekMessage().getType() == Message.BIND
            ? InsertBatch.startBatch(portal, writer)
            : Optional.empty();
    if (batch.isPresent()) {
      runBatch(portal, batch.get());
      return;
    }
    runPortal(
            portal,
            maxRowCount > 0 ? maxRowCount : Long.MAX_VALUE,
            sendsDescription,
            this::beginImplicitUnlessSync)
        .run();
  }

  /** A statement that Sync follows is a transaction by itself. Others share one until the Sync. */
  private void beginImplicitUnlessSync() {
    if (block.getState() == TransactionBlock.State.IDLE
        && reader.peekMessage().getType() != Message.SYNC) {
      block.beginImplicit();
    }
  }

  /** Adds the following executions of the same statement to {@code batch}, and runs it. */
  private void runBatch(Portal first, InsertBatch batch) {
    Runnable unfinishedBind = () -> {};
    while (batch.hasCapacity()) {
      Portal portal = peekRepeatedBind(first.getStatement());
      if (portal == null) {
        break;
      }
      int bindBytes = reader.readMessage().getLength();
      boolean isDescribed = acceptMessage(Message.DESCRIBE, new byte[] {PORTAL_TARGET, 0});
      Runnable acknowledgment =
          () -> {
            writer.sendEmptyMessage(MessageWriter.BIND_COMPLETE);
            if (isDescribed) {
              writer.sendEmptyMessage(MessageWriter.NO_DATA);
            }
          };
      if (!isAtUnnamedExecute()) {
        unfinishedBind =
            () -> {
              objects.addPortal("", portal, bindBytes);
              acknowledgment.run();
            };
        break;
      }
      reader.readMessage();
      batch.addRow(portal, bindBytes, acknowledgment);
    }
    preparePortal(first);
    runCancellable(first.getCancellation(), () -> batch.insertRows(writes));
    unfinishedBind.run();
  }

  /** Returns the unnamed portal that the next message binds to {@code statement}, if it does. */
  private @Nullable Portal peekRepeatedBind(ParsedStatement statement) {
    Message next = reader.peekMessage();
    try {
      Portal portal =
          next.getType() == Message.BIND && next.readString().isEmpty()
              ? readPortal(next, /* infersTypes= */ false)
              : null;
      return portal != null && portal.getStatement().equals(statement) ? portal : null;
    } catch (PostgresException _) {
      // The message fails again in its turn.
      return null;
    }
  }

  private boolean isAtUnnamedExecute() {
    Message next = reader.peekMessage();
    return next.getType() == Message.EXECUTE
        && next.getLength() == 1 + Integer.BYTES
        && next.readByte() == 0;
  }

  private boolean acceptMessage(char type, byte[] body) {
    Message next = reader.peekMessage();
    boolean matches = next.getType() == type && Arrays.equals(next.readRemainingBytes(), body);
    if (matches) {
      reader.readMessage();
    }
    return matches;
  }

  void handleClose(Message message) {
    boolean isPortal = readIsPortal(message);
    String name = message.readString();
    message.expectEnd();
    if (isPortal) {
      objects.removePortal(name);
    } else {
      objects.removeStatement(name);
    }
    writer.sendEmptyMessage(MessageWriter.CLOSE_COMPLETE);
  }

  private static boolean readIsPortal(Message message) {
    int target = message.readByte();
    if (target != STATEMENT_TARGET && target != PORTAL_TARGET) {
      throw SqlState.PROTOCOL_VIOLATION.createError("target %d is neither S nor P", target);
    }
    return target == PORTAL_TARGET;
  }

  private void preparePortal(Portal portal) {
    Command command = portal.getCommand();
    block.checkAllowed(command);
    // A client can always leave its transaction, whatever comment a tool has added.
    if (block.getState() != TransactionBlock.State.FAILED
        && !(command instanceof Command.Rollback
            || command instanceof Command.RollbackToSavepoint)) {
      block.recordSelector(portal.getStatement().getSelector());
    }
    if (command instanceof Command.Write || command instanceof Command.Copy) {
      // A query sees the writes before its Bind, and no later ones.
      for (Portal bound : objects.listPortals()) {
        runCancellable(bound.getCancellation(), () -> bound.startQuery(queries));
      }
    }
  }

  /**
   * Runs {@code portal} and sends its rows. Returns the action that sends its last message.
   *
   * @param copyDataListener runs after the data of a COPY FROM
   */
  private Runnable runPortal(
      Portal portal, long maxRowCount, boolean sendsDescription, Runnable copyDataListener) {
    preparePortal(portal);
    Command.Fetch fetch =
        switch (portal.getCommand()) {
          case Command.Fetch own -> own;
          case Command.Move move -> move.fetch();
          default -> null;
        };
    Portal source = fetch == null ? portal : objects.getPortal(fetch.cursorName());
    activateCancellation(source.getCancellation());
    try {
      return switch (portal.getCommand()) {
        case Command.Empty _ -> () -> writer.sendEmptyMessage(MessageWriter.EMPTY_QUERY_RESPONSE);
        case Command.Query _
            when block.getState() == TransactionBlock.State.IDLE
                && maxRowCount == Long.MAX_VALUE
                && block.findBranch().isEmpty() ->
            createCompletion("SELECT " + portal.runRouted(queries, sendsDescription));
        case Command.WithRows command -> {
          long rowCount = portal.fetchRows(command, queries, maxRowCount, sendsDescription);
          yield rowCount == maxRowCount
              ? () -> writer.sendEmptyMessage(MessageWriter.PORTAL_SUSPENDED)
              : createCompletion(
                  command instanceof Command.Show
                      ? "SHOW"
                      : (fetch == null ? "SELECT " : "FETCH ") + rowCount);
        }
        case Command.Copy copy ->
            createCompletion("COPY " + writes.runCopy(copy, portal, copyDataListener));
        default -> createCompletion(portal.runCommand(commands));
      };
    } catch (RuntimeException e) {
      source.markFailed();
      throw e;
    } finally {
      activeCancellation = null;
    }
  }

  private Runnable createCompletion(String tag) {
    return () -> writer.sendCommandComplete(tag);
  }

  private void runCancellable(Cancellation cancellation, Runnable action) {
    activateCancellation(cancellation);
    try {
      action.run();
    } finally {
      activeCancellation = null;
    }
  }
}
