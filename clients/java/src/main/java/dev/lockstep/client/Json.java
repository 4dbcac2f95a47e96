package dev.lockstep.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Enums;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;

/** The JSON mapper that all requests share. */
final class Json {
  static final ObjectMapper MAPPER = new ObjectMapper();

  private Json() {}

  static ObjectNode createObject() {
    return MAPPER.createObjectNode();
  }

  
}
