package dev.lockstep.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.server.json.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse;

/** A complete HTTP response. */
record ApiResponse(HttpResponse<byte[]> response) {
  int getStatus() {
    return response.statusCode();
  }

  String getText() {
    return new String(response.body(), UTF_8);
  }

  String getHeader(String name) {
    return response.headers().firstValue(name).orElse("");
  }

  JsonNode getJson() {
    try {
      return Json.MAPPER.readTree(response.body());
    } catch (IOException e) {
      throw new UncheckedIOException(getText(), e);
    }
  }

  /** Asserts status 200 and returns the body. */
  JsonNode expectOk() {
    assertThat(getStatus()).as(getText()).isEqualTo(200);
    return getJson();
  }

  long expectVersion() {
    return expectOk().required("version").asLong();
  }

  /** Asserts status 200 and returns the rows of the first result, as compact JSON. */
  String expectRows() {
    return expectOk().requiredAt("/results/0/rows").toString();
  }

  /** Asserts the status and the code, and that the message has each of {@code messageParts}. */
  JsonNode expectError(ErrorCode code, String... messageParts) {
    JsonNode error = getJson().path("error");
    assertThat(error.path("code").asText()).as(getText()).isEqualTo(code.name());
    assertThat(getStatus()).isEqualTo(code.getHttpStatus());
    assertThat(error.required("retryable").asBoolean()).isEqualTo(code.isRetryable());
    for (String part : messageParts) {
      assertThat(error.path("message").asText()).contains(part);
    }
    return error;
  }
}
