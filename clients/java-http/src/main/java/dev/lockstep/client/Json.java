package dev.lockstep.client;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.client.http.ClusterHttpClient;

/** The JSON mapper that all requests share. */
final class Json {
  static final ObjectMapper MAPPER = ClusterHttpClient.createJsonMapper();

  private Json() {}

  static byte[] encodeJson(JsonNode value) {
    return encodeJson(MAPPER.writer(), value);
  }

  static byte[] encodeJson(ObjectWriter writer, JsonNode value) {
    try {
      return writer.writeValueAsBytes(value);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException("the request has no JSON form: " + e.getMessage(), e);
    }
  }

  static ObjectNode createObject() {
    return MAPPER.createObjectNode();
  }
}
