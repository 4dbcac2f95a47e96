package dev.lockstep.server.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.CharMatcher;
import dev.lockstep.commit.intent.ScopedKey;
import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.http.ApiException;
import dev.lockstep.server.http.Exchange;
import dev.lockstep.server.json.Json;

/** The JSON form of the state of an idempotency key. */
final class OutcomeJson {
  private static final CharMatcher PRINTABLE_ASCII = CharMatcher.inRange(' ', '~');
  private static final String IDEMPOTENCY_KEY = "Idempotency-Key";

  private OutcomeJson() {}

  static String getKey(Exchange exchange) {
    String key = exchange.findHeader(IDEMPOTENCY_KEY).orElse("");
    // HTTP defines no charset for headers, so two different keys could otherwise decode as one.
    if (key.isEmpty() || !PRINTABLE_ASCII.matchesAllOf(key)) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "the header Idempotency-Key is required, and must be printable ASCII");
    }
    return key;
  }

  /** Adds the fields of an encoded {@link ScopedKey} to {@code object}, and returns that. */
  static ObjectNode putKey(ObjectNode object, String encodedKey) {
    ScopedKey scoped = ScopedKey.decode(encodedKey);
    object.put("key", scoped.key());
    return scoped.principal().isEmpty() ? object : object.put("principal", scoped.principal());
  }

  static ObjectNode formatState(String state) {
    return Json.createObject().put("state", state);
  }

  /** Tokens can share keys, so the reason of a refusal is only for those who read all. */
  static ObjectNode formatOutcome(Outcome outcome, Principal principal) {
    return switch (outcome) {
      case Outcome.Committed(long version) -> formatState("committed").put("version", version);
      case Outcome.Refused(ErrorCode code, String message) ->
          formatState("refused")
              .set(
                  "error",
                  ApiException.formatError(
                      code,
                      principal.grants().canReadAll()
                          ? message
                          : "the commit was refused; resend it with the same key for the reason"));
    };
  }
}
