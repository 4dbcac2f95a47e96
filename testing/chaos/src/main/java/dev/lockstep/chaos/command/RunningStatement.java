package dev.lockstep.chaos.command;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** A statement in progress on a connection of its own. */
interface RunningStatement extends AutoCloseable {
  /** Returns the error that ends the statement, or else its result. */
  Future<String> getOutcome();

  default boolean wasRefused() {
    return getOutcome().isDone()
        && getOutcome().resultNow().matches("(?s)53000 .*|.*\"OVERLOADED\".*");
  }

  /** Cancels the statement as its interface does. {@code id} is that of {@code /v1/queries}. */
  void cancelStatement(String id) throws IOException, InterruptedException, SQLException;

  /** Closes the connection without a message. */
  @Override
  void close() throws SQLException;

  /** Sends {@code request}. A cancel request goes to {@code cancelNode}. */
  static RunningStatement startOverHttp(HttpRequest request, ClusterAdmin admin, URI cancelNode) {
    HttpClient http = ClusterAdmin.createHttpClient();
    Future<String> outcome =
        http.sendAsync(request, HttpResponse.BodyHandlers.ofString())
            .thenApply(HttpResponse::body)
            .exceptionally(Throwable::toString);
    return new RunningStatement() {
      @Override
      public Future<String> getOutcome() {
        return outcome;
      }

      @Override
      public void cancelStatement(String id) throws IOException, InterruptedException {
        JsonNode response =
            admin.sendRequest("DELETE", cancelNode.resolve("/v1/queries/" + id), Map.of());
        checkState(!response.has("error"), "cannot cancel id=%s: %s", id, response);
      }

      @Override
      public void close() {
        http.shutdownNow();
      }
    };
  }

  static RunningStatement startOverPostgres(Connection connection, String sql) throws SQLException {
    Statement statement = connection.createStatement();
    Future<String> outcome =
        CompletableFuture.supplyAsync(
            () -> {
              try {
                statement.execute(sql);
                return "success";
              } catch (SQLException e) {
                return e.getSQLState() + " " + e.getMessage();
              }
            },
            Thread::startVirtualThread);
    return new RunningStatement() {
      @Override
      public Future<String> getOutcome() {
        return outcome;
      }

      @Override
      public void cancelStatement(String id) throws SQLException {
        statement.cancel();
      }

      @Override
      public void close() throws SQLException {
        connection.abort(Runnable::run);
      }
    };
  }
}
