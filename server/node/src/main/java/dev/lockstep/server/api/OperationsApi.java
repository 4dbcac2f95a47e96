package dev.lockstep.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.io.Resources;
import dev.lockstep.cluster.membership.Membership;
import dev.lockstep.commit.CommitService;
import dev.lockstep.commit.election.NodeIdentity;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.server.NodeServices;
import dev.lockstep.server.http.Exchange;
import dev.lockstep.server.http.Route;
import dev.lockstep.server.json.Json;
import dev.lockstep.server.system.TableMetrics;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** Status, probes and metrics. */
final class OperationsApi {
  private static final String PROMETHEUS_MEDIA_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  private final NodeServices services;
  private final TableMetrics tableMetrics;

  OperationsApi(NodeServices services) {
    this.services = services;
    this.tableMetrics = new TableMetrics(services.resolver(), services.membership());
  }

  List<Route> getRoutes() {
    return List.of(
        new Route("GET", "/v1/status", this::getStatus),
        new Route("GET", "/v1/nodes", this::listNodes),
        new Route("GET", "/metrics", /* requiresToken= */ true, Route.Queue.NONE, this::getMetrics),
        new Route("GET", "/health", false, OperationsApi::getHealth),
        new Route("GET", "/ready", false, this::getReadiness),
        new Route("GET", "/openapi.yaml", false, OperationsApi::getOpenApi));
  }

  private void getStatus(Exchange exchange) throws IOException {
    CommitService commits = services.commits();
    // Read first, so that it never exceeds the version.
    long oldestVersion = services.retention().readRetainedVersions().getFirst();
    exchange.sendJson(
        Json.createObject()
            .put("version", commits.getHeadTracker().readLatest().version())
            .put("oldest_version", oldestVersion)
            .put("sequencer", commits.findSequencer().map(NodeIdentity::name).orElse(null))
            .put("open_intent_count", commits.countIntents())
            .put("node", services.membership().getSelf().name()));
  }

  private void listNodes(Exchange exchange) throws IOException {
    exchange.sendList(
        "nodes",
        services.membership().getView().getMembers(),
        member ->
            Json.createObject()
                .put("name", member.name())
                .put("url", member.url().toString())
                .putPOJO(
                    "duties",
                    member.duties().stream().map(duty -> Ascii.toLowerCase(duty.name())).toList()));
  }

  private void getMetrics(Exchange exchange) {
    String text =
        services.metrics().formatText()
            + services
                .metrics()
                .getDatasetMetrics()
                .formatText(exchange.getPrincipal().grants()::canRead)
            + tableMetrics.formatText(exchange.getPrincipal().grants()::canRead);
    exchange.sendBytes(PROMETHEUS_MEDIA_TYPE, text.getBytes(UTF_8));
  }

  private static void getHealth(Exchange exchange) throws IOException {
    exchange.sendJson(Json.createObject().put("status", "ok"));
  }

  private void getReadiness(Exchange exchange) throws IOException {
    services.admission().checkNotDraining();
    Membership membership = services.membership();
    if (!membership.getView().getMembers().contains(membership.getSelf())) {
      throw new LockstepException(ErrorCode.UNAVAILABLE, "the node has not joined the cluster yet");
    }
    // An unreachable node stays the sequencer only for lack of another, so only it can commit.
    if (services.peers().isSelfUnreachable() && !services.commits().isSequencer()) {
      throw new LockstepException(
          ErrorCode.UNAVAILABLE,
          "no node can reach this one; check its advertised-host, rpc-port and certificate");
    }
    if (membership.hasOwnFault()) {
      throw new LockstepException(
          ErrorCode.UNAVAILABLE,
          "the node is much slower than others, or cannot reach the store or the sequencer although they can");
    }
    if ((membership.isOnStandby() || services.queries().getWarmer().isStarting())
        && !exchange.findQueryParameter("allow_standby").equals(Optional.of("true"))) {
      throw new LockstepException(
          ErrorCode.UNAVAILABLE,
          "the node is warming up; it answers requests, but more slowly than other nodes");
    }
    if (services.catalogCheck().pollOwnFault()) {
      throw new LockstepException(
          ErrorCode.UNAVAILABLE, "the node cannot read the catalog, but others can");
    }
    if (services.versionFaultCheck().hasOwnFault()) {
      throw new LockstepException(
          ErrorCode.UNAVAILABLE,
          "the node cannot confirm the latest version, and others can or are out of its reach");
    }
    getHealth(exchange);
  }

  private static void getOpenApi(Exchange exchange) throws IOException {
    exchange.sendBytes(
        "application/yaml",
        Resources.toByteArray(Resources.getResource(OperationsApi.class, "openapi.yaml")));
  }
}
