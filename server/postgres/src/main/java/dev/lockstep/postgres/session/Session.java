package dev.lockstep.postgres.session;

import dev.lockstep.common.MemoryBudget;
import dev.lockstep.postgres.dialect.Dialect;
import dev.lockstep.postgres.wire.ConnectionFailure;
import dev.lockstep.postgres.wire.Errors;
import dev.lockstep.postgres.wire.InputShutdown;
import dev.lockstep.postgres.wire.Message;
import dev.lockstep.postgres.wire.MessageReader;
import dev.lockstep.postgres.wire.MessageWriter;
import dev.lockstep.postgres.wire.PostgresException;
import dev.lockstep.postgres.wire.SqlState;
import dev.lockstep.server.NodeServices;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.metrics.RequestHistory;
import dev.lockstep.server.service.Admission;
import dev.lockstep.server.service.SqlCost;
import dev.lockstep.server.service.WriteTimeouts;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.slf4j.MDC;

/** The message loop of an authenticated connection, with its error recovery. */
public final class Session implements AutoCloseable {
  private static final AtomicLong LAST_REQUEST_NUMBER = new AtomicLong();

  private final NodeServices services;
  private final Principal principal;
  private final MessageReader reader;
  private final MessageWriter writer;
  private final Consumer<Duration> readTimeoutSetter;
  private final Settings settings;
  private final NamedObjects objects;
  private final TransactionBlock block;
  private final QueryProtocol protocol;

  /** After an error in an extended query, messages are ignored up to the next Sync. */
  private boolean skipsToSync;

  /** Whether no message has arrived since the last ReadyForQuery. */
  private boolean isReady;

  /**
   * Creates a session, or throws if one of {@code startupSettings} is invalid.
   *
   * @param readTimeoutSetter bounds the time that {@code reader} waits; zero means forever
   */
  public Session(
      NodeServices services,
      Dialect dialect,
      CatalogCache catalogCache,
      Principal principal,
      int processId,
      Map<String, String> startupSettings,
      MessageReader reader,
      MessageWriter writer,
      InputShutdown inputShutdown,
      Consumer<Duration> readTimeoutSetter) {
    this.services = services;
    this.principal = principal;
    this.reader = reader;
    this.writer = writer;
    this.readTimeoutSetter = readTimeoutSetter;
    settings = new Settings(startupSettings);
    MemoryBudget.Lease memory = services.admission().getMemoryBudget().openSessionLease();
    memory.setTenant(services.admission().getShare(principal));
    objects = new NamedObjects(memory);
    block = new TransactionBlock(services, principal, settings, objects, memory, writer);
    QueryRunner queries =
        new QueryRunner(
            services,
            dialect,
            catalogCache,
            principal,
            settings,
            block,
            reader.getConnection(),
            objects,
            processId);
    WriteRunner writes =
        new WriteRunner(
            services,
            principal,
            settings,
            block,
            queries,
            new CopyReceiver(
                services, principal, settings, block, queries, reader, writer, inputShutdown),
            writer);
    CommandRunner commands = new CommandRunner(settings, block, queries, writes, objects, writer);
    protocol =
        new QueryProtocol(
            reader,
            writer,
            block,
            objects,
            queries,
            commands,
            writes,
            () -> services.admission().admitRequest(principal));
  }

  /** Cancels the running statement, if any. May be called from any thread. */
  public void cancelStatement() {
    protocol.cancelStatement();
  }

  /** Returns when the client sends Terminate, and otherwise throws {@link ConnectionFailure}. */
  public void serveMessages() {
    writer.setWriteGuard(
        write ->
            WriteTimeouts.runWrite(
                WriteTimeouts.getPauseTimeout(settings.getStatementTimeout()),
                protocol::isCancelled,
                write::run));
    sendReadyForQuery();
    for (Message message = awaitMessage();
        message.getType() != Message.TERMINATE;
        message = awaitMessage()) {
      if (!skipsToSync || message.getType() == Message.SYNC) {
        handleMessage(message);
      }
    }
  }

  private void handleMessage(Message message) {
    switch (message.getType()) {
      case Message.QUERY -> {
        runRequest("query", () -> handleSql(message, protocol::handleQuery));
        sendReadyForQuery();
      }
      case Message.PARSE ->
          skipsToSync = !runGuarded(() -> handleSql(message, protocol::handleParse));
      case Message.BIND -> skipsToSync = !runGuarded(() -> protocol.handleBind(message));
      case Message.CLOSE -> skipsToSync = !runGuarded(() -> protocol.handleClose(message));
      case Message.DESCRIBE ->
          skipsToSync = !runRequest("extended", () -> protocol.handleDescribe(message));
      case Message.EXECUTE ->
          skipsToSync = !runRequest("extended", () -> protocol.handleExecute(message));
      case Message.FLUSH -> writer.flush();
      case Message.SYNC -> {
        skipsToSync = false;
        runGuarded(block::commitUnlessExplicit);
        sendReadyForQuery();
      }
      case Message.FUNCTION_CALL -> {
        failTransaction(
            SqlState.FEATURE_NOT_SUPPORTED.createError(
                "the function call protocol is not supported"));
        sendReadyForQuery();
      }
      // The rest of a COPY that has failed.
      case Message.COPY_DATA, Message.COPY_DONE, Message.COPY_FAIL -> {}
      default ->
          throw new ConnectionFailure(
              SqlState.PROTOCOL_VIOLATION.createError(
                  "invalid frontend message type %d", (int) message.getType()));
    }
  }

  private void handleSql(Message message, Consumer<Message> handler) {
    try (var _ = SqlCost.openLease(services.admission().getMemoryBudget(), message.getLength())) {
      handler.accept(message);
    }
  }

  /** Runs a message that may read or write data. Returns whether it succeeded. */
  private boolean runRequest(String operation, Runnable action) {
    long startNanos = System.nanoTime();
    int status = HttpURLConnection.HTTP_OK;
    try (var _ =
        MDC.putCloseable(
            Admission.REQUEST_ID_KEY, "postgres-" + LAST_REQUEST_NUMBER.incrementAndGet())) {
      services.tokens().checkNotRevoked(principal);
      action.run();
      return true;
    } catch (RuntimeException e) {
      status = RequestHistory.getStatus(e);
      failTransaction(e);
      return false;
    } finally {
      services
          .metrics()
          .recordRequest("POSTGRES " + operation, status, System.nanoTime() - startNanos);
    }
  }

  private boolean runGuarded(Runnable action) {
    try {
      action.run();
      return true;
    } catch (RuntimeException e) {
      failTransaction(e);
      return false;
    }
  }

  private void failTransaction(RuntimeException cause) {
    if (cause instanceof ConnectionFailure failure) {
      throw failure;
    }
    PostgresException error = Errors.translate(block.translateFailure(cause));
    if (error.getState() == SqlState.INVALID_PASSWORD
        || error.getState() == SqlState.ADMIN_SHUTDOWN) {
      throw new ConnectionFailure(error);
    }
    block.fail();
    writer.sendError(error);
    // The client's next Flush will be skipped, and it may be waiting for this error.
    writer.flush();
  }

  /** An open snapshot delays garbage collection, so its client may not stay silent forever. */
  private Message awaitMessage() {
    readTimeoutSetter.accept(
        block.getState() == TransactionBlock.State.IDLE
            ? Duration.ZERO
            : settings.getDuration(Setting.IDLE_IN_TRANSACTION_TIMEOUT));
    Message message = reader.readMessage();
    if (isReady) {
      isReady = false;
      protocol.discardCancelRequest();
    }
    // The message may start a transaction and wait for further ones, as COPY does.
    readTimeoutSetter.accept(settings.getDuration(Setting.IDLE_IN_TRANSACTION_TIMEOUT));
    return message;
  }

  private void sendReadyForQuery() {
    isReady = true;
    settings.reportChanges(writer);
    char status =
        switch (block.getState()) {
          case IDLE, IMPLICIT -> 'I';
          case EXPLICIT -> 'T';
          case FAILED -> 'E';
        };
    writer.startMessage('Z').putByte(status).finishMessage();
    writer.flush();
  }

  /** Rolls back an open transaction and releases everything that the session holds. */
  @Override
  public void close() {
    block.rollBack();
    objects.removeAllStatements();
  }
}
