package dev.lockstep.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.net.PercentEscaper;
import org.jspecify.annotations.Nullable;

/** An HTTP request that is safe to send more than once. */
record Request(
    String method, String path, @Nullable String idempotencyKey, @Nullable JsonNode body) {
  private static final PercentEscaper SEGMENT_ESCAPER = new PercentEscaper("-_~", false);

  Request {
    checkArgument(
        idempotencyKey == null || idempotencyKey.matches("[!-~]([ -~]*[!-~])?"),
        "key '%s' must be printable ASCII, without a space at either end",
        idempotencyKey);
  }

  static Request forGet(String path) {
    return new Request("GET", path, null, null);
  }

  static Request forOutcome(String key) {
    return forGet("/v1/commits/" + escapeSegment(key));
  }

  static String formatTablePath(String dataset, String table) {
    return "/v1/tables/%s/%s".formatted(escapeSegment(dataset), escapeSegment(table));
  }

  static String escapeSegment(String segment) {
    return SEGMENT_ESCAPER.escape(segment);
  }

  @Override
  public String toString() {
    return method + " " + path;
  }
}
