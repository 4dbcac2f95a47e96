package dev.lockstep.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.base.Ascii;
import com.networknt.schema.Schema;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.http.HttpRequest;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The OpenAPI file, as a check on the server. */
final class OpenApiDocument {
  static final JsonNode ROOT = readDocument();

  private static final SchemaRegistry REGISTRY =
      SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);
  private static final Map<JsonNode, Schema> SCHEMAS = new ConcurrentHashMap<>();

  private OpenApiDocument() {}

  /** Asserts that the status, the media type and the body of {@code response} are documented. */
  static void checkResponse(ApiResponse response) {
    HttpRequest request = response.response().request();
    JsonNode responses =
        findPathItem(request.uri().getRawPath())
            .path(Ascii.toLowerCase(request.method()))
            .path("responses");
    JsonNode documented =
        response.getStatus() >= 400
            ? ROOT.requiredAt("/components/responses/Error")
            : resolveReference(responses.required(Integer.toString(response.getStatus())));
    if (response.response().body().length == 0) {
      assertThat(documented.has("content")).isFalse();
      return;
    }
    String mediaType = response.getHeader("Content-Type").replaceFirst(";.*", "");
    JsonNode schema = documented.required("content").required(mediaType).path("schema");
    if (!schema.isMissingNode()) {
      assertThat(
              SCHEMAS
                  .computeIfAbsent(schema, OpenApiDocument::compileSchema)
                  .validate(response.getJson()))
          .as("%s %s", request.method(), request.uri())
          .isEmpty();
    }
  }

  private static JsonNode findPathItem(String path) {
    return ROOT.path("paths")
        .propertyStream()
        .filter(item -> path.matches(item.getKey().replaceAll("\\{\\w+}", "[^/]+")))
        .map(Map.Entry::getValue)
        .findFirst()
        .orElse(ROOT.path("missing"));
  }

  private static JsonNode resolveReference(JsonNode node) {
    return node.has("$ref") ? ROOT.requiredAt(node.get("$ref").asText().substring(1)) : node;
  }

  private static Schema compileSchema(JsonNode schema) {
    ObjectNode selfContained = schema.deepCopy();
    selfContained.set("components", ROOT.get("components"));
    return REGISTRY.getSchema(selfContained);
  }

  private static JsonNode readDocument() {
    try (InputStream input = Node.class.getResourceAsStream("api/openapi.yaml")) {
      return new YAMLMapper().readTree(input);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
