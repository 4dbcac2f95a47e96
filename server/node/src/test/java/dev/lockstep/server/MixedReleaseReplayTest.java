package dev.lockstep.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.catalog.Operation;
import dev.lockstep.cluster.proto.MemberMessage;
import dev.lockstep.commit.outcome.Fingerprint;
import dev.lockstep.format.FormatVersion;
import dev.lockstep.transaction.RequestFingerprints;
import java.io.IOException;
import java.net.Socket;
import org.junit.jupiter.api.Test;

/** A node of the previous release replays a key only if it computes the recorded fingerprint. */
class MixedReleaseReplayTest extends SingleNodeTest {
  @Test
  void recordsThePreviousReleasesFingerprintWhileOneOfItsNodesIsRegistered() throws IOException {
    NodeServices services = cluster.getNode(0).getServices();
    long base = client.append(events, "[{\"id\": 0}]").expectVersion();
    String body =
        """
        {"base_version": %d, "operations": [{"op": "append", "table": "%s", "rows": [{"id": 1}]}]}
        """
            .formatted(base, events);
    client
        .commit("explicit#0", body.replaceFirst("\\{", "{\"compare\": \"operations\","))
        .expectOk();
    MemberMessage previousNode =
        MemberMessage.newBuilder()
            .setName("previous")
            .setCoreCount(1)
            .setUrl("http://127.0.0.1:1")
            .setRpcAddress("127.0.0.1:1")
            .setFormatVersion(FormatVersion.CURRENT)
            .build();
    services
        .backends()
        .catalog()
        .transact(new Operation.Create("/members/previous", previousNode.toByteString()));

    try (Socket socket =
        RawHttpTest.sendCommit(client, "implied#0", "Content-Length: " + body.length(), body)) {
      assertThat(RawHttpTest.readStatus(socket)).endsWith("200");
    }

    // That release treats a request without a User-Agent as one with "compare".
    assertThat(getFingerprint(services, "implied#0"))
        .matches(RequestFingerprints::hasExplicitComparison)
        .isEqualTo(getFingerprint(services, "explicit#0"));
  }

  private static Fingerprint getFingerprint(NodeServices services, String key) {
    return services.commits().getCommitter().findRecordedOutcome(key).orElseThrow().fingerprint();
  }
}
