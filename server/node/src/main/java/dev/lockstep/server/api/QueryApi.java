package dev.lockstep.server.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import com.google.common.io.CountingOutputStream;
import com.google.common.net.HttpHeaders;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.query.Cancellation;
import dev.lockstep.server.NodeServices;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.http.ApiException;
import dev.lockstep.server.http.Exchange;
import dev.lockstep.server.http.Route;
import dev.lockstep.server.json.Json;
import dev.lockstep.server.json.JsonPages;
import dev.lockstep.server.proto.ResultFormat;
import dev.lockstep.server.query.Caller;
import dev.lockstep.server.query.ClusterStatements;
import dev.lockstep.server.query.Page;
import dev.lockstep.server.query.QueryRequest;
import dev.lockstep.server.query.ReadSource;
import dev.lockstep.server.service.WriteTimeouts;
import dev.lockstep.transaction.BaseVersion;
import dev.lockstep.transaction.CommitRequest;
import dev.lockstep.transaction.Transaction;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.util.List;
import java.util.Optional;

/** Queries. */
final class QueryApi {
  private static final String ARROW_MEDIA_TYPE = "application/vnd.apache.arrow.stream";
  private static final String VERSION = "Lockstep-Version";
  private static final String STALENESS = "Lockstep-Staleness-Ms";
  private static final String PREFERRED_NODES = "Lockstep-Preferred-Nodes";

  private final NodeServices services;

  QueryApi(NodeServices services) {
    this.services = services;
  }

  List<Route> getRoutes() {
    return List.of(
        new Route("POST", "/v1/query", /* requiresToken= */ true, Route.Queue.QUERIES, this::query),
        new Route("GET", "/v1/queries", this::listQueries),
        new Route("DELETE", "/v1/queries/{id}", this::cancelQuery));
  }

  private void query(Exchange exchange) throws IOException {
    QueryFields fields = exchange.parseBody(QueryFields::readQuery);
    VersionSelector selector = fields.getSelector();
    Caller caller =
        new Caller(
            fields.applyMaxStaleness(exchange.getPrincipal()),
            exchange.monitorConnection(),
            new Cancellation());
    Optional<CommitFields> pending = fields.findPending();
    if (pending.isPresent()) {
      queryPendingWrites(exchange, caller, fields, pending.get());
    } else if (fields.findBranch().isPresent()) {
      queryBranch(exchange, caller, fields, selector, fields.findBranch().get());
    } else {
      sendPage(
          exchange,
          caller.withReceivedNanos(exchange.getReceivedNanos()),
          fields,
          new ReadSource.Selected(selector));
    }
  }

  /**
   * Like a transaction's own writes, a branch is read on this node, apart from all shared results.
   */
  private void queryBranch(
      Exchange exchange, Caller caller, QueryFields fields, VersionSelector selector, String branch)
      throws IOException {
    exchange.getPrincipal().grants().checkUnrestricted("a branch");
    services
        .resolver()
        .runRead(
            selector,
            snapshot -> {
              try (Transaction transaction =
                  services
                      .transactions()
                      .begin(
                          snapshot,
                          exchange.getPrincipal().getDatasetRights(),
                          /* clientAttemptId= */ null,
                          branch)) {
                sendPage(exchange, caller, fields, new ReadSource.Uncommitted(transaction));
              }
            });
  }

  private void queryPendingWrites(
      Exchange exchange, Caller caller, QueryFields fields, CommitFields pending)
      throws IOException {
    Principal principal = exchange.getPrincipal();
    CommitRequest writes =
        pending.toRequest(
            "",
            principal,
            new UploadedParts(
                services.uploadDirectory(),
                services.admission().getMemoryBudget(),
                exchange.getMemory()),
            services.snapshots());
    // The attempt's id decides which objects the query may read.
    String attemptId = writes.clientAttemptId();
    if (attemptId != null) {
      principal.grants().checkWriteAny();
      renewAttempt(exchange, attemptId);
    }
    VersionSelector base =
        writes.base() instanceof BaseVersion.Numbered(long version)
            ? new VersionSelector.Exact(version)
            : new VersionSelector.Latest();
    String branch = writes.branch() != null ? writes.branch() : fields.findBranch().orElse(null);
    if (!fields.findBranch().map(name -> name.equals(branch)).orElse(true)) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST, "\"branch\" differs from the branch of \"pending\"");
    }
    if (branch != null) {
      principal.grants().checkUnrestricted("a branch");
    }
    if (writes.operations().isEmpty() && branch == null) {
      sendPage(exchange, caller, fields, new ReadSource.Selected(base));
      return;
    }
    try {
      services
          .resolver()
          .runRead(
              base,
              snapshot ->
                  sendPendingPage(exchange, caller, fields, writes.withBranch(branch), snapshot));
    } catch (LockstepException e) {
      if (attemptId != null && e.getCode() == ErrorCode.DATA_CORRUPTED) {
        // Cleanup deletes the files of an attempt that was discarded during the query.
        renewAttempt(exchange, attemptId);
      }
      throw e;
    }
  }

  private void renewAttempt(Exchange exchange, String attemptId) {
    if (!services
        .getCommitter(exchange.getPrincipal())
        .renewAttempt(OutcomeJson.getKey(exchange), attemptId)) {
      throw new LockstepException(
          ErrorCode.ATTEMPT_DISCARDED,
          "attempt=%s is not open under the request's Idempotency-Key".formatted(attemptId));
    }
  }

  private void sendPendingPage(
      Exchange exchange, Caller caller, QueryFields fields, CommitRequest writes, Snapshot snapshot)
      throws IOException {
    try (Transaction transaction =
        services
            .transactions()
            .begin(snapshot, writes.rights(), writes.clientAttemptId(), writes.branch())) {
      var _ =
          services
              .statements()
              .runWrite(
                  caller,
                  CommitApi.listStatements(writes),
                  null,
                  () -> transaction.applyOperations(writes.operations(), caller.cancellation()));
      sendPage(exchange, caller, fields, new ReadSource.Uncommitted(transaction));
    }
  }

  private void sendPage(Exchange exchange, Caller caller, QueryFields fields, ReadSource source)
      throws IOException {
    if (acceptsArrow(exchange)) {
      QueryRequest request = fields.toRequest(source, ResultFormat.ARROW);
      CountingOutputStream output =
          new CountingOutputStream(
              exchange.openStream(
                  ARROW_MEDIA_TYPE,
                  WriteTimeouts.getPauseTimeout(request.timeout()),
                  caller.cancellation()));
      try (Page page = openPage(exchange, caller, request)) {
        exchange.setHeader(VERSION, Long.toString(page.getVersion()));
        page.findStalenessMillis()
            .ifPresent(millis -> exchange.setHeader(STALENESS, Long.toString(millis)));
        page.writeResults(output);
      } catch (LockstepException e) {
        if (output.getCount() == 0 || !StreamErrors.isRequested(exchange)) {
          throw e;
        }
        StreamErrors.writeError(e, output);
      }
      output.close();
      return;
    }
    byte[] body;
    try (Page page = openPage(exchange, caller, fields.toRequest(source, ResultFormat.JSON))) {
      body = JsonPages.encodePage(page, exchange.getMemory());
    }
    exchange.sendJson(body);
  }

  private Page openPage(Exchange exchange, Caller caller, QueryRequest request) {
    Page page = services.queries().openPage(caller, request);
    List<URI> urls = page.getPreferredUrls();
    if (!urls.isEmpty()) {
      exchange.setHeader(PREFERRED_NODES, String.join(",", Lists.transform(urls, URI::toString)));
    }
    return page;
  }

  private void listQueries(Exchange exchange) throws IOException {
    ClusterStatements.Listing listing =
        services.clusterStatements().listStatements(exchange.getPrincipal());
    ObjectNode body = Json.createObject();
    ArrayNode queries = body.putArray("queries");
    listing
        .statements()
        .forEach(
            statement ->
                queries
                    .addObject()
                    .put("id", statement.getId())
                    .put("node", statement.getNode())
                    .put("elapsed_ms", statement.getElapsedMillis())
                    .put("token_id", statement.getTokenId())
                    .put("sql", statement.getSql()));
    listing.unreachableNodes().forEach(body.putArray("unreachable_nodes")::add);
    exchange.sendJson(body);
  }

  private void cancelQuery(Exchange exchange) {
    if (!services
        .clusterStatements()
        .cancelStatement(
            exchange.getPrincipal(),
            exchange.getPathParameter("id"),
            /* terminatesSession= */ false)) {
      throw new ApiException(
          HttpURLConnection.HTTP_NOT_FOUND,
          ErrorCode.INVALID_REQUEST,
          "no running statement of this token has this id; GET /v1/queries lists them",
          Json.createObject());
    }
    exchange.sendNoContent();
  }

  private static boolean acceptsArrow(Exchange exchange) {
    return Ascii.toLowerCase(exchange.findHeader(HttpHeaders.ACCEPT).orElse(""))
        .contains(ARROW_MEDIA_TYPE);
  }
}
