package dev.lockstep.server.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import com.google.common.net.HttpHeaders;
import dev.lockstep.commit.ClientConnection;
import dev.lockstep.commit.KeyReusedException;
import dev.lockstep.commit.KeyState;
import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.common.CommitTimer;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LoadQueue;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.query.Cancellation;
import dev.lockstep.server.NodeServices;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.http.ApiException;
import dev.lockstep.server.http.Exchange;
import dev.lockstep.server.http.MultipartReader;
import dev.lockstep.server.http.Route;
import dev.lockstep.server.json.Json;
import dev.lockstep.server.query.Caller;
import dev.lockstep.server.service.Limits;
import dev.lockstep.server.service.SqlCost;
import dev.lockstep.transaction.CommitRequest;
import dev.lockstep.transaction.CommitResult;
import dev.lockstep.transaction.Operation;
import dev.lockstep.transaction.RunKeys;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Commits and their outcomes. */
final class CommitApi {
  private static final String MULTIPART_MEDIA_TYPE = "multipart/form-data";
  private static final String COMMIT_PART = "commit";

  private final NodeServices services;

  CommitApi(NodeServices services) {
    this.services = services;
  }

  List<Route> getRoutes() {
    return List.of(
        new Route("POST", "/v1/commits", this::timeCommit),
        new Route("GET", "/v1/commits/{key}", this::getOutcome));
  }

  private void timeCommit(Exchange exchange) throws IOException {
    CommitTimer timer = new CommitTimer(MonotonicClock.SYSTEM);
    String outcome = "FAILED";
    try {
      ObjectNode response = timer.timeCommit(() -> commit(exchange));
      outcome = "OK";
      exchange.sendJson(response);
    } catch (LockstepException e) {
      outcome = e.getCode().name();
      throw e;
    } finally {
      services.metrics().recordCommitStages(timer);
      services.statements().recordCommit(exchange.getPrincipal(), outcome, timer);
    }
  }

  private ObjectNode commit(Exchange exchange) throws IOException {
    Principal principal = exchange.getPrincipal();
    // Before the body is read, so that a reader cannot fill the disk with uploads.
    principal.grants().checkWriteAny();
    String key = OutcomeJson.getKey(exchange);
    Cancellation cancellation = new Cancellation();
    CommitResult result;
    try (var _ = services.scheduler().admitCommit(cancellation);
        UploadedParts parts =
            new UploadedParts(
                services.uploadDirectory(),
                services.admission().getMemoryBudget(),
                exchange.getMemory())) {
      CommitTimer.enterStage(CommitTimer.Stage.RECEIVE);
      CommitFields fields = readRequest(exchange, parts);
      CommitTimer.enterStage(CommitTimer.Stage.FINGERPRINT);
      CommitRequest request =
          fields
              .toRequest(key, principal, parts, services.snapshots())
              .withUploads(parts.getFiles());
      ClientConnection connection = exchange.monitorConnection();
      LoadQueue loads = services.admission().getMemoryBudget().getLoadQueue();
      Supplier<CommitResult> commit =
          () -> {
            CommitRequest compared =
                loads.runLoad(
                    cancellation::checkActive, () -> fields.addWritesFingerprint(request));
            return services.transactions().commit(compared, connection, cancellation);
          };
      List<String> statements = listStatements(request);
      long sqlLength = statements.stream().mapToLong(String::length).sum();
      try (var _ = SqlCost.openLease(services.admission().getMemoryBudget(), sqlLength)) {
        // A load continues after its client has left, so that the client's retry need not repeat
        // it.
        Caller caller =
            new Caller(
                principal,
                statements.isEmpty() ? ClientConnection.ALWAYS_OPEN : connection,
                cancellation);
        result =
            services
                .statements()
                .runWrite(
                    caller,
                    statements.isEmpty() ? describeLoads(request) : statements,
                    null,
                    commit);
      }
    } catch (KeyReusedException e) {
      throw new ApiException(
          e,
          Json.createObject().set("outcome", OutcomeJson.formatOutcome(e.getOutcome(), principal)));
    }
    ObjectNode response =
        Json.createObject().put("version", result.version()).put("replayed", result.replayed());
    if (result.skippedRowCount() > 0) {
      response.put("skipped_row_count", result.skippedRowCount());
    }
    result
        .unreachedArchives()
        .forEach(view -> response.withArray("unreached_archives").add(view.toString()));
    result.keptRowCount().ifPresent(rowCount -> response.put("kept_row_count", rowCount));
    return response;
  }

  /** Returns the operations that can run a query, as SQL. */
  static List<String> listStatements(CommitRequest request) {
    List<String> statements = new ArrayList<>();
    for (Operation operation : request.operations()) {
      switch (operation) {
        case Operation.Sql sql -> statements.add(sql.sql());
        case Operation.Delete(var table, String where) ->
            statements.add(formatDelete(table, where));
        case Operation.Overwrite(var table, String where, _) ->
            statements.add(formatDelete(table, where));
        default -> {}
      }
    }
    return statements;
  }

  private static List<String> describeLoads(CommitRequest request) {
    return Lists.transform(
        request.operations(),
        operation ->
            operation instanceof Operation.OnTable load ? "LOAD " + load.table() : "RESTORE");
  }

  private static String formatDelete(TableName table, String where) {
    return "DELETE FROM " + table + " WHERE " + where;
  }

  private void getOutcome(Exchange exchange) throws IOException {
    String key = exchange.getPathParameter("key");
    KeyState state = services.getCommitter(exchange.getPrincipal()).findOutcome(key);
    // A writer takes "committed" for its own success. A token that cannot write has sent no commit.
    if ((RunKeys.isRunKey(key) || exchange.getPrincipal().grants().canWriteAny())
        && state instanceof KeyState.Finished(Outcome.Committed(long version))) {
      services
          .transactions()
          .checkReplayRights(key, version, exchange.getPrincipal().getDatasetRights());
      OutdatedClients.checkOutcomeLookup(exchange, key, version);
    }
    exchange.sendJson(
        switch (state) {
          case KeyState.Finished(Outcome outcome) ->
              OutcomeJson.formatOutcome(outcome, exchange.getPrincipal());
          case KeyState.Pending _ -> OutcomeJson.formatState("pending");
          case KeyState.Absent _ -> OutcomeJson.formatState("absent");
        });
  }

  private static CommitFields readRequest(Exchange exchange, UploadedParts parts)
      throws IOException {
    String contentType = exchange.findHeader(HttpHeaders.CONTENT_TYPE).orElse("");
    if (!Ascii.toLowerCase(contentType).startsWith(MULTIPART_MEDIA_TYPE)) {
      return exchange.parseBody(CommitFields::readCommit);
    }
    List<CommitFields> commits = new ArrayList<>();
    MultipartReader.readParts(
        exchange.openBody(Limits.MAX_UPLOAD_BYTES),
        contentType,
        (part, content) -> {
          if (part.name().equals(COMMIT_PART)) {
            commits.add(exchange.parseJson(content, CommitFields::readCommit));
          } else {
            parts.addPart(part, content);
          }
        });
    if (commits.size() != 1) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST, "a multipart body needs exactly one part named 'commit'");
    }
    return commits.getFirst();
  }
}
