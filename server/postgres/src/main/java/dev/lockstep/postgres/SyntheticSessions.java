package dev.lockstep.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.postgres.dialect.Dialect;
import dev.lockstep.postgres.session.CatalogCache;
import dev.lockstep.postgres.session.Session;
import dev.lockstep.postgres.wire.InputShutdown;
import dev.lockstep.postgres.wire.Message;
import dev.lockstep.postgres.wire.MessageReader;
import dev.lockstep.postgres.wire.MessageWriter;
import dev.lockstep.server.NodeServices;
import dev.lockstep.server.SyntheticClient;
import dev.lockstep.server.auth.Grants;
import dev.lockstep.server.auth.Principal;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;

/** Runs each query in a session without a socket, so that the JVM compiles the port's code. */
public final class SyntheticSessions implements SyntheticClient {
  /** A new cache makes the translator run too. */
  private static final int QUERIES_PER_DIALECT = 24;

  private static final int BIGINT_OID = 20;
  private static final int VARCHAR_OID = 1043;
  private static final String STATEMENT_NAME = "query";

  private final NodeServices services;
  private final OutputStream responses;
  private final CatalogCache catalogCache = new CatalogCache();
  private Dialect dialect;
  private int queryCount;

  public SyntheticSessions(NodeServices services) {
    this(services, OutputStream.nullOutputStream());
  }

  SyntheticSessions(NodeServices services, OutputStream responses) {
    this.services = services;
    this.responses = responses;
    this.dialect = createDialect(services);
  }

  @Override
  public void sendQuery(String sql, List<?> parameters) {
    if (++queryCount % QUERIES_PER_DIALECT == 0) {
      dialect = createDialect(services);
    }
    try (Session session =
        new Session(
            services,
            dialect,
            catalogCache,
            new Principal("admin", Grants.ADMIN),
            /* processId= */ 1,
            Map.of(),
            new MessageReader(new ByteArrayInputStream(encodeMessages(sql, parameters))),
            new MessageWriter(responses),
            new InputShutdown(() -> {}),
            _ -> {})) {
      session.serveMessages();
    }
  }

  private static Dialect createDialect(NodeServices services) {
    return new Dialect(services.engine(), services.admission().getMemoryBudget());
  }

  /** Prepares {@code sql}, and runs it by itself and in a transaction. */
  private static byte[] encodeMessages(String sql, List<?> parameters) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    MessageWriter writer = new MessageWriter(bytes);
    writer
        .startMessage(Message.PARSE)
        .putString(STATEMENT_NAME)
        .putString(sql)
        .putShort(parameters.size());
    parameters.forEach(value -> writer.putInt(value instanceof String ? VARCHAR_OID : BIGINT_OID));
    writer.finishMessage();
    for (String command : List.of("BEGIN READ ONLY", "COMMIT")) {
      writeExecution(writer, parameters);
      writer.startMessage(Message.QUERY).putString(command).finishMessage();
    }
    writer.sendEmptyMessage(Message.TERMINATE);
    writer.flush();
    return bytes.toByteArray();
  }

  private static void writeExecution(MessageWriter writer, List<?> parameters) {
    writer
        .startMessage(Message.BIND)
        .putString("")
        .putString(STATEMENT_NAME)
        .putShort(0)
        .putShort(parameters.size());
    for (Object value : parameters) {
      byte[] text = value.toString().getBytes(UTF_8);
      writer.putInt(text.length).putBytes(text);
    }
    writer.putShort(0).finishMessage();
    writer.startMessage(Message.DESCRIBE).putByte('P').putString("").finishMessage();
    writer.startMessage(Message.EXECUTE).putString("").putInt(0).finishMessage();
    writer.sendEmptyMessage(Message.SYNC);
  }
}
