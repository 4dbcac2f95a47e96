package dev.lockstep.duckdb.child;

import com.google.common.base.Throwables;
import dev.lockstep.common.LockstepException;
import dev.lockstep.duckdb.RowBatch;
import dev.lockstep.duckdb.protocol.Message;
import dev.lockstep.duckdb.protocol.MessageChannel;
import dev.lockstep.duckdb.protocol.MessageType;
import dev.lockstep.duckdb.protocol.RowCodec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** Runs the requests of one connection. Each starts with the id of its execution and its SQL. */
final class RequestHandler {
  private static final long BATCH_BYTES = 1 << 20;

  private final Connection connection;
  private final RowSourceFunction rowSources;
  private final MessageChannel channel;

  RequestHandler(Connection connection, RowSourceFunction rowSources, MessageChannel channel) {
    this.connection = connection;
    this.rowSources = rowSources;
    this.channel = channel;
  }

  /** Sends all messages of the response but the last, which it returns. */
  Message handleRequest(Message request, RequestCpuTimer timer) {
    long executionId = request.readLong();
    Response response = new Response(channel, timer);
    rowSources.addResponse(executionId, response);
    try (response) {
      return runStatement(request, request.readString(), response);
    } catch (SQLException | IOException | LockstepException e) {
      return new Message(MessageType.ERROR)
          .writeString(String.valueOf(e.getMessage()))
          .writeString(e instanceof LockstepException error ? error.getCode().name() : "");
    } catch (RuntimeException | StackOverflowError e) {
      return new Message(MessageType.ERROR)
          .writeString(Throwables.getStackTraceAsString(e))
          .writeString("");
    } finally {
      rowSources.removeResponse(executionId, response);
    }
  }

  private Message runStatement(Message request, String sql, Response response)
      throws SQLException, IOException {
    return switch (request.getType()) {
      case EXECUTE -> {
        Jdbc.execute(connection, sql);
        yield new Message(MessageType.DONE);
      }
      case QUERY_ALL ->
          RowCodec.encodeBatch(
              queryAll(sql, request.readList(Message::readString), request.readLong()));
      case QUERY_ROWS -> sendRows(sql, request.readLong(), response);
      case QUERY_ARROW -> new ArrowExporter(response).exportResult(connection, sql);
      case COPY -> copyToFile(sql, Path.of(request.readString()), Path.of(request.readString()));
      case DESCRIBE_COLUMNS -> RowCodec.encodeColumns(Jdbc.describeColumns(connection, sql));
      case DESCRIBE_PARAMETERS ->
          new Message(MessageType.DONE)
              .writeList(Jdbc.describeParameters(connection, sql), Message::writeString);
      default ->
          throw new IllegalArgumentException("type=" + request.getType() + " is not a request");
    };
  }

  private RowBatch queryAll(String sql, List<String> setupStatements, long maxBytes)
      throws SQLException {
    if (setupStatements.isEmpty()) {
      try (RowReader reader = new RowReader(connection, sql, maxBytes)) {
        return reader.readAllRows();
      }
    }
    Jdbc.execute(connection, "BEGIN");
    try {
      for (String statement : setupStatements) {
        Jdbc.execute(connection, statement);
      }
      return queryAll(sql, List.of(), maxBytes);
    } finally {
      Jdbc.execute(connection, "ROLLBACK");
    }
  }

  private Message sendRows(String sql, long maxRowBytes, Response response)
      throws SQLException, IOException {
    try (RowReader reader = new RowReader(connection, sql, maxRowBytes)) {
      while (true) {
        Message batch = RowCodec.encodeBatch(reader.readBatch(BATCH_BYTES));
        if (batch.getType() == MessageType.DONE) {
          return batch;
        }
        if (response.exchangeMessage(batch).getType() == MessageType.STOP) {
          return new Message(MessageType.DONE);
        }
      }
    }
  }

  private Message copyToFile(String sql, Path pipe, Path file) throws SQLException, IOException {
    // An attempt in a process that crashed may have left both.
    Files.deleteIfExists(pipe);
    Files.deleteIfExists(file);
    try (ChecksummedOutput output = new ChecksummedOutput(pipe, file)) {
      return new Message(MessageType.DONE)
          .writeLong(Jdbc.execute(connection, sql))
          .writeInt(output.finishFile());
    } catch (SQLException e) {
      Files.deleteIfExists(file);
      throw e;
    } finally {
      Files.deleteIfExists(pipe);
    }
  }
}
