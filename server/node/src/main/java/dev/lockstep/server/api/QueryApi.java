package dev.lockstep.server.api;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.query.QueryContext;
import dev.lockstep.server.NodeServices;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.http.Exchange;
import dev.lockstep.server.http.Route;
import dev.lockstep.server.json.JsonPageWriter;
import dev.lockstep.server.query.PageSummary;
import dev.lockstep.server.query.QueryRequest;
import dev.lockstep.transaction.BaseVersion;
import dev.lockstep.transaction.CommitRequest;
import dev.lockstep.transaction.Transaction;
import io.helidon.http.HeaderName;
import io.helidon.http.HeaderNames;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.util.List;
import java.util.Optional;

/** Queries. */
final class QueryApi {
  private static final String ARROW_MEDIA_TYPE = "application/vnd.apache.arrow.stream";
  private static final HeaderName VERSION = HeaderNames.create("Lockstep-Version");
  private static final HeaderName PREFERRED_NODES = HeaderNames.create("Lockstep-Preferred-Nodes");

  private final NodeServices services;

  QueryApi(NodeServices services) {
    this.services = services;
  }

  List<Route> getRoutes() {
    return List.of(new Route("POST", "/v1/query", this::query));
  }

  private void query(Exchange exchange) throws IOException {
    QueryFields fields = exchange.parseBody(QueryFields::readQuery);
    QueryRequest request = fields.toRequest();
    Optional<CommitFields> pending = fields.findPending();
    if (pending.isPresent()) {
      queryPendingWrites(exchange, request, pending.get());
    } else if (acceptsArrow(exchange)) {
      try (var opened = services.snapshots().openSnapshot(request.selector(), List.of())) {
        sendArrow(
            exchange, request, request.createContext(exchange.getPrincipal(), opened.snapshot()));
      }
    } else {
      JsonPageWriter writer = new JsonPageWriter(exchange.getMemory());
      PageSummary summary =
          services.queries().executePage(exchange.getPrincipal(), request, writer);
      if (!summary.preferredUrls().isEmpty()) {
        exchange.setHeader(
            PREFERRED_NODES,
            String.join(",", Lists.transform(summary.preferredUrls(), URI::toString)));
      }
      exchange.sendJson(writer.finishPage(summary));
    }
  }

  private void queryPendingWrites(Exchange exchange, QueryRequest request, CommitFields pending)
      throws IOException {
    Principal principal = exchange.getPrincipal();
    CommitRequest writes =
        pending.toRequest(
            "", principal, new UploadedParts(services.uploadDirectory()), services.snapshots());
    // The attempt's id decides which objects the query may read.
    String attemptId = writes.clientAttemptId();
    if (attemptId != null) {
      principal.grants().checkWriteAny();
      if (!services
          .commits()
          .getCommitter()
          .renewAttempt(OutcomeJson.getKey(exchange), attemptId)) {
        throw new LockstepException(
            ErrorCode.ATTEMPT_DISCARDED,
            "attempt=%s is not open under the request's Idempotency-Key".formatted(attemptId));
      }
    }
    VersionSelector base =
        writes.base() instanceof BaseVersion.Numbered(long version)
            ? new VersionSelector.Exact(version)
            : new VersionSelector.Latest();
    try (var opened = services.snapshots().openSnapshot(base, List.of());
        Transaction transaction =
            services
                .transactions()
                .begin(opened.snapshot(), writes.rights(), writes.clientAttemptId())) {
      writes.operations().forEach(transaction::apply);
      QueryContext context = request.configureContext(transaction.getQueryContext());
      if (acceptsArrow(exchange)) {
        sendArrow(exchange, request, context);
      } else {
        JsonPageWriter writer = new JsonPageWriter(exchange.getMemory());
        writer.startPage(transaction.getBaseVersion());
        services.localExecutor().executeStatements(principal, request, context, writer);
        exchange.sendJson(writer.finishPage());
      }
    }
  }

  private void sendArrow(Exchange exchange, QueryRequest request, QueryContext context)
      throws IOException {
    exchange.setHeader(VERSION, Long.toString(context.snapshot().getVersion()));
    OutputStream output = exchange.openStream(ARROW_MEDIA_TYPE);
    try {
      services.localExecutor().writeArrow(exchange.getPrincipal(), request, context, output);
    } catch (RuntimeException e) {
      throw services.resolver().translateFailure(context.snapshot().getVersion(), e);
    }
    output.close();
  }

  private static boolean acceptsArrow(Exchange exchange) {
    return Ascii.toLowerCase(exchange.findHeader(HeaderNames.ACCEPT).orElse(""))
        .contains(ARROW_MEDIA_TYPE);
  }
}
