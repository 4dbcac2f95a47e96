package dev.lockstep.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A token that is revoked while its request or the response is in transit. */
class RevokedTokenTest extends SingleNodeTest {
  private static final String CONTINUE = "HTTP/1.1 100 Continue\r\n\r\n";

  /** Exceeds the socket buffers. */
  private static final int RESULT_BYTES = 16 << 20;

  @Test
  void endsAJsonResultThatIsBeingSent() throws IOException {
    JsonNode token =
        client.send("POST", "/v1/tokens", "{\"name\": \"slow\", \"admin\": true}").expectOk();
    String body = "{\"sql\": \"SELECT repeat('x', %d)\"}".formatted(RESULT_BYTES);
    String request =
        "POST /v1/query HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %s\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(token.path("token").asText(), body.length(), body);

    try (Socket socket = new Socket()) {
      socket.setReceiveBufferSize(64 << 10);
      socket.connect(new InetSocketAddress(client.url().getHost(), client.url().getPort()));
      socket.getOutputStream().write(request.getBytes(UTF_8));
      assertThat(RawHttpTest.readStatus(socket)).isEqualTo("HTTP/1.1 200");
      assertThat(client.send("DELETE", "/v1/tokens/" + token.path("id").asText(), "").getStatus())
          .isEqualTo(204);

      assertThat(socket.getInputStream().transferTo(OutputStream.nullOutputStream()))
          .isLessThan(RESULT_BYTES);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          /v1/query   | {"sql": "SELECT 1"}
          /v1/commits | {"operations": [{"op": "append", "table": "EVENTS", "rows": [{"id": 1}]}]}
          /v1/tokens  | {"name": "successor", "admin": true}
          """)
  void refusesTheRequest(String path, String bodyTemplate) throws IOException {
    JsonNode token =
        client.send("POST", "/v1/tokens", "{\"name\": \"old\", \"admin\": true}").expectOk();
    byte[] body = bodyTemplate.replace("EVENTS", events).getBytes(UTF_8);
    String headers =
        "POST %s HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %s\r\nIdempotency-Key: %s\r\nContent-Length: %d\r\nExpect: 100-continue\r\n\r\n"
            .formatted(path, token.path("token").asText(), dataset, body.length);

    try (Socket socket = new Socket(client.url().getHost(), client.url().getPort())) {
      socket.getOutputStream().write(headers.getBytes(UTF_8));
      // The node asks for the body only after it has authenticated the request.
      assertThat(socket.getInputStream().readNBytes(CONTINUE.length()))
          .asString()
          .isEqualTo(CONTINUE);
      assertThat(client.send("DELETE", "/v1/tokens/" + token.path("id").asText(), "").getStatus())
          .isEqualTo(204);
      socket.getOutputStream().write(body);

      assertThat(RawHttpTest.readStatus(socket)).isEqualTo("HTTP/1.1 401");
    }
    assertThat(client.query("SELECT * FROM " + events).expectRows()).isEqualTo("[]");
    assertThat(client.get("/v1/tokens").getText()).doesNotContain("successor");
  }
}
