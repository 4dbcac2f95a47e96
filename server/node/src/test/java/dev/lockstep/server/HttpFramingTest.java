package dev.lockstep.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where the requests and responses of one connection begin and end. */
class HttpFramingTest extends SingleNodeTest {
  private static final String LAST_REQUEST = "GET /health HTTP/1.1\r\nConnection: close\r\n\r\n";

  @Test
  void answersPipelinedRequestsInOrder() throws IOException {
    List<String> values = IntStream.range(0, 50).mapToObj(Integer::toString).toList();
    String requests =
        values.stream()
            .map(value -> formatQuery("{\"sql\": \"SELECT %s\"}".formatted(value)))
            .collect(Collectors.joining());

    assertThat(findMatches("\\[\\[(\\d+)]]", sendRequests(requests + LAST_REQUEST)))
        .isEqualTo(values);
  }

  @Test
  void continuesAResponseThatFillsTheSocketBuffer() throws IOException {
    int responseCount = 60;
    String request = formatQuery("{\"sql\": \"SELECT repeat('x', 200000)\"}");
    try (Socket socket = new Socket()) {
      socket.setReceiveBufferSize(4096);
      socket.setSoTimeout(60_000);
      socket.connect(new InetSocketAddress(client.url().getHost(), client.url().getPort()));
      socket
          .getOutputStream()
          .write((request.repeat(responseCount) + LAST_REQUEST).getBytes(UTF_8));
      // The node starts no further statement once the buffers are full.
      AtomicLong statementCount = new AtomicLong(-1);
      TestCluster.waitUntil(
          () -> {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(300));
            long currentCount =
                cluster.getNode(0).getServices().engine().getMetrics().statementCount();
            return statementCount.getAndSet(currentCount) == currentCount;
          });

      String responses = new String(socket.getInputStream().readAllBytes(), UTF_8);

      assertThat(findMatches("\"(x+)\"", responses))
          .map(String::length)
          .hasSize(responseCount)
          .containsOnly(200_000);
    }
  }

  @Test
  void skipsTheBodyOfARefusedRequestAndSendsNoBodyForHead() throws IOException {
    String refused = formatQuery(LAST_REQUEST.repeat(10_000)).replace("/v1/query", "/v1/unknown");

    String responses = sendRequests(refused + "HEAD /v1/query HTTP/1.1\r\n\r\n" + LAST_REQUEST);

    assertThat(findStatuses(responses)).containsExactly("404", "405", "200");
    assertThat(responses).containsOnlyOnce("no such operation");
  }

  @Test
  void readsABodyOfTinyChunksAfterContinue() throws IOException {
    String chunks =
        ("{\"sql\": \"SELECT 7\"" + " ".repeat(20_000) + "}").replaceAll("(.)", "1\r\n$0\r\n");
    String request =
        formatHead("Expect: 100-continue\r\nTransfer-Encoding: chunked") + chunks + "0\r\n\r\n";

    String responses = sendRequests(request + LAST_REQUEST);

    assertThat(findStatuses(responses)).containsExactly("100", "200", "200");
    assertThat(responses).contains("[[7]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Content-Length: -1",
        "Content-Length: 1\r\nContent-Length: 2",
        "No colon",
        "Transfer-Encoding: chunked"
      })
  void refusesAMalformedRequestAndClosesItsConnection(String header) throws IOException {
    String responses = sendRequests(formatHead(header) + LAST_REQUEST);

    assertThat(findStatuses(responses)).containsExactly("400");
    assertThat(responses).contains("INVALID_REQUEST", "malformed");
  }

  @Test
  void answersAnAbsoluteTargetInTheOlderProtocolAndCloses() throws IOException {
    assertThat(findStatuses(sendRequests("GET %s/health HTTP/1.0\r\n\r\n".formatted(client.url()))))
        .containsExactly("200");
  }

  private String formatQuery(String body) {
    return formatHead("Content-Length: " + body.length()) + body;
  }

  private String formatHead(String header) {
    return "POST /v1/query HTTP/1.1\r\nAuthorization: Bearer %s\r\n%s\r\n\r\n"
        .formatted(client.token(), header);
  }

  /** Returns all that the node sends until it closes the connection. */
  private String sendRequests(String requests) throws IOException {
    try (Socket socket = new Socket(client.url().getHost(), client.url().getPort())) {
      socket.setSoTimeout(60_000);
      socket.getOutputStream().write(requests.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private static List<String> findStatuses(String responses) {
    return findMatches("HTTP/1\\.1 (\\d{3})", responses);
  }

  private static List<String> findMatches(String regex, String text) {
    return Pattern.compile(regex).matcher(text).results().map(match -> match.group(1)).toList();
  }
}
