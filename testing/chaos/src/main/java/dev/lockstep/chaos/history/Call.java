package dev.lockstep.chaos.history;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One request and its response. Times are those of the recorder's {@link HistoryWriter}.
 *
 * @param node a URL, or the name of a client library that chooses the node
 * @param errorCode null on success
 */
public record Call(
    String node,
    long startMicros,
    long endMicros,
    @Nullable String errorCode,
    @Nullable String errorMessage) {
  /** The error code of a request that timed out or lost its connection. */
  public static final String NO_RESPONSE = "NO_RESPONSE";

  /** The error code of a response that does not have the documented form. */
  public static final String MALFORMED_RESPONSE = "MALFORMED_RESPONSE";

  /** Returns the protocol or the client library. */
  public String describeInterface() {
    return node.replaceFirst("://.*", "");
  }

  public boolean isSuccess() {
    return errorCode == null;
  }

  public boolean hasError(String... codes) {
    return Arrays.asList(codes).contains(errorCode);
  }

  /** Returns whether the call failed in a way that any fault may cause. */
  public boolean isRetryable() {
    return hasError(NO_RESPONSE, "UNAVAILABLE", "OUTCOME_UNKNOWN", "OVERLOADED");
  }
}
