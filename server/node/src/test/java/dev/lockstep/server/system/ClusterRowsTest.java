package dev.lockstep.server.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.cluster.membership.Member;
import dev.lockstep.cluster.rpc.RpcClient;
import dev.lockstep.cluster.rpc.RpcSecurity;
import dev.lockstep.cluster.rpc.RpcServer;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.query.live.LiveTable;
import dev.lockstep.server.auth.Grants;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.metrics.RequestHistory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** One server answers for every member, with the same history. */
class ClusterRowsTest {
  private static final RpcSecurity SECURITY = new RpcSecurity("secret", null);
  private static final Principal ADMIN = new Principal("admin", Grants.ADMIN);

  private final RequestHistory history = new RequestHistory();
  private final List<Member> members = new ArrayList<>();
  @AutoClose private final RpcServer server = startServer();
  @AutoClose private final RpcClient client = new RpcClient(SECURITY, MonotonicClock.SYSTEM);
  private final ClusterRows rows =
      new ClusterRows(
          request ->
              MergedHistory.listNodeRows(history, Instant.ofEpochMilli(request.getStartMillis())),
          () -> members,
          server,
          client);

  private static RpcServer startServer() {
    return RpcServer.start(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), SECURITY);
  }

  private void addMember(int port) {
    members.add(
        new Member(
            "node-" + members.size(),
            "127.0.0.1:" + port,
            URI.create("http://127.0.0.1"),
            Set.of(Duty.QUERY),
            1));
  }

  private void addInterval(int index) {
    for (int millis = 1; millis <= 100; millis++) {
      for (RequestHistory.Kind kind : RequestHistory.Kind.values()) {
        history.recordOutcome(kind, 200, Duration.ofMillis(millis).toNanos());
      }
    }
    for (int status : List.of(400, 409, 429, 429, 500, 503, 503)) {
      history.recordOutcome(RequestHistory.Kind.QUERY, status, 1);
    }
    history.finishInterval(
        Instant.ofEpochSecond(10L * index), RequestHistory.INTERVAL, 0, Duration.ZERO);
  }

  @Test
  void mergesTheLastThirtyMinutesOfAllMembers() {
    for (int index = 0; index < 200; index++) {
      addInterval(index);
    }
    for (int count = 0; count < 3; count++) {
      addMember(server.getPort());
    }

    assertThat(rows.readRequestHistory(ADMIN, Instant.EPOCH)).hasSize(2 * 180);
    assertThat(rows.readRequestHistory(ADMIN, Instant.ofEpochSecond(1990)))
        .containsExactly(
            List.of(Instant.ofEpochSecond(1990), "commit", 300L, 0L, 0L, 51.2, 102.4, 102.4),
            List.of(Instant.ofEpochSecond(1990), "query", 300L, 6L, 9L, 51.2, 102.4, 102.4));
  }

  @Test
  void listsAMemberThatDoesNotAnswer() {
    // This server lacks the method, so its port stays ours and every call fails.
    try (RpcServer failingServer = startServer()) {
      addMember(failingServer.getPort());

      assertThat(rows.readNodes(ADMIN))
          .singleElement()
          .satisfies(
              row ->
                  assertThat(row)
                      .hasSameSizeAs(LiveTable.NODES.getColumns())
                      .startsWith("node-0", "unreachable"));
      assertThat(rows.readQueryLog(ADMIN).getFirst()).contains("node-0", "NODE_UNREACHABLE");
    }
  }
}
