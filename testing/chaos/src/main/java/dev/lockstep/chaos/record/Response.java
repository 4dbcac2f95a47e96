package dev.lockstep.chaos.record;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.lockstep.chaos.history.Call;
import dev.lockstep.chaos.history.Event.Send;

/** A call and its result in the form of the HTTP API. The body of a failed call is missing. */
record Response(Call call, JsonNode body) {
  static Response forFailure(Call call) {
    return new Response(call, MissingNode.getInstance());
  }

  long getVersion() {
    return body.path("version").asLong();
  }

  Send toSend(String key, boolean altered) {
    return new Send(key, call, altered, getVersion(), body.path("replayed").asBoolean());
  }
}
