package dev.lockstep.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import java.util.OptionalLong;

/**
 * What has become of an idempotency key.
 *
 * @param version present if the state is {@code COMMITTED}
 */
public record KeyStatus(State state, OptionalLong version) {
  /** {@code COMMITTED} and {@code REFUSED} are final. An {@code ABSENT} key can be used again. */
  public enum State {
    COMMITTED,
    REFUSED,
    PENDING,
    ABSENT
  }

  static KeyStatus fromJson(JsonNode response) {
    State state = State.valueOf(Ascii.toUpperCase(response.required("state").asText()));
    return new KeyStatus(
        state,
        state == State.COMMITTED
            ? OptionalLong.of(response.required("version").asLong())
            : OptionalLong.empty());
  }
}
