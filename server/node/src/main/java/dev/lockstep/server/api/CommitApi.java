package dev.lockstep.server.api;

import com.google.common.base.Ascii;
import dev.lockstep.commit.KeyReusedException;
import dev.lockstep.commit.KeyState;
import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.server.NodeServices;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.http.ApiException;
import dev.lockstep.server.http.Exchange;
import dev.lockstep.server.http.MultipartReader;
import dev.lockstep.server.http.Route;
import dev.lockstep.server.json.Json;
import dev.lockstep.server.service.Limits;
import dev.lockstep.server.service.RunQueue;
import dev.lockstep.transaction.CommitRequest;
import dev.lockstep.transaction.CommitResult;
import io.helidon.http.HeaderNames;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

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
        new Route("POST", "/v1/commits", this::commit),
        new Route("GET", "/v1/commits/{key}", this::getOutcome));
  }

  private void commit(Exchange exchange) throws IOException {
    Principal principal = exchange.getPrincipal();
    // Before the body is read, so that a reader cannot fill the disk with uploads.
    principal.grants().checkWriteAny();
    String key = OutcomeJson.getKey(exchange);
    RunQueue.SYSTEM.admitCommit();
    CommitResult result;
    try (UploadedParts parts = new UploadedParts(services.uploadDirectory())) {
      CommitFields fields = readRequest(exchange, parts);
      CommitRequest request = fields.toRequest(key, principal, parts, services.snapshots());
      result =
          services
              .transactions()
              .commit(request.withUploads(parts.getFiles()), exchange.monitorConnection());
    } catch (KeyReusedException e) {
      throw new ApiException(
          e,
          Json.createObject().set("outcome", OutcomeJson.formatOutcome(e.getOutcome(), principal)));
    }
    exchange.sendJson(
        Json.createObject().put("version", result.version()).put("replayed", result.replayed()));
  }

  private void getOutcome(Exchange exchange) throws IOException {
    exchange.sendJson(
        switch (services.commits().getCommitter().findOutcome(exchange.getPathParameter("key"))) {
          case KeyState.Finished(Outcome outcome) ->
              OutcomeJson.formatOutcome(outcome, exchange.getPrincipal());
          case KeyState.Pending _ -> OutcomeJson.formatState("pending");
          case KeyState.Absent _ -> OutcomeJson.formatState("absent");
        });
  }

  private static CommitFields readRequest(Exchange exchange, UploadedParts parts)
      throws IOException {
    String contentType = exchange.findHeader(HeaderNames.CONTENT_TYPE).orElse("");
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
