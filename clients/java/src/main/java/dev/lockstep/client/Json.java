package dev.lockstep.client;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.client.http.ClusterHttpClient;

/** The JSON mapper that all requests share. */
final class Json {
  static final ObjectMapper MAPPER = ClusterHttpClient.createJsonMapper();

  private Json() {}

  static ObjectNode createObject() {
    return MAPPER.createObjectNode();
  }
}
