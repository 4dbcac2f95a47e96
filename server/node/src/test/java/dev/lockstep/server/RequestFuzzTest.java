package dev.lockstep.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Damages valid requests at random. Each must succeed or get a client error, never a 5xx. */
class RequestFuzzTest extends SingleNodeTest {
  private static final int TRIES_PER_REQUEST = 300;
  private static final List<String> FRAGMENTS =
      List.of(
          "",
          "null",
          "[",
          "]",
          "{}",
          "[]",
          "\"\"",
          "\"",
          ",",
          ":",
          "-1",
          "1e999",
          "true",
          "\\u0000",
          "\\ud800",
          ".",
          "99999999999999999999",
          "\r\n",
          "--",
          "\"AAAA\"");
  private static final Pattern TOKEN = Pattern.compile("\"[^\"]*\"|\\w+|[\\s\\S]");

  private final Random random = new Random(1);

  @Test
  void survivesDamagedQueries() {
    fuzzRequest(
        "/v1/query",
        "application/json",
        """
        {"statements": [{"sql": "SELECT $1, $2 FROM T", "parameters": [1.5, ["a"]]}],
         "dataset": "fleet", "timeout_ms": 60000, "timestamp": "NOW"}\
        """
            .replace("NOW", Instant.now().toString()));
  }

  @Test
  void survivesDamagedCommits() {
    fuzzRequest(
        "/v1/commits",
        "application/json",
        """
        {"base_version": "latest", "message": "m", "operations": [
          {"op": "overwrite", "table": "T", "where": "id = 1", "rows": [{"id": 1}]},
          {"op": "sql", "sql": "INSERT INTO T VALUES ($1, 2)", "parameters": [3]},
          {"op": "append", "table": "T", "rows": [{"id": 4, "amount": null}]}]}\
        """);
  }

  @Test
  void survivesDamagedMultipartBodies() {
    fuzzRequest(
        "/v1/commits",
        "multipart/form-data; boundary=b",
        """
        --b
        Content-Disposition: form-data; name="commit"

        {"operations": [{"op": "append", "table": "T", "part": "a", "options": {"delimiter": ";"}}]}
        --b
        Content-Disposition: form-data; name="a"; filename="a.csv"
        Content-Type: text/csv

        id;amount
        1;2
        --b--
        """
            .replace("\n", "\r\n"));
  }

  private void fuzzRequest(String path, String contentType, String template) {
    List<String> tokens =
        TOKEN
            .matcher(template.replaceAll("\\bT\\b", events))
            .results()
            .map(MatchResult::group)
            .toList();
    client
        .send(
            "POST",
            path,
            String.join("", tokens),
            "Content-Type",
            contentType,
            "Idempotency-Key",
            dataset)
        .expectOk();
    for (int tryIndex = 0; tryIndex < TRIES_PER_REQUEST; tryIndex++) {
      List<String> damaged = new ArrayList<>(tokens);
      List<String> replacements = random.nextBoolean() ? FRAGMENTS : tokens;
      damaged.set(
          random.nextInt(tokens.size()), replacements.get(random.nextInt(replacements.size())));
      String body = String.join("", damaged);

      ApiResponse response =
          client.send(
              "POST",
              path,
              body,
              "Content-Type",
              contentType,
              "Idempotency-Key",
              dataset + "-" + tryIndex);

      assertThat(response.getStatus()).as("%s\n%s", body, response.getText()).isLessThan(500);
    }
  }
}
