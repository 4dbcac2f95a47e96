package dev.lockstep.server;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.server.json.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.UUID;

/** Sends requests to one node with one token, and checks each response against the OpenAPI file. */
record TestClient(HttpClient httpClient, URI url, String token) {
  TestClient withToken(String newToken) {
    return new TestClient(httpClient, url, newToken);
  }

  ApiResponse get(String path) {
    return send("GET", path, "");
  }

  /** Sends a request. {@code headers} alternates names and values. */
  ApiResponse send(String method, String path, String body, String... headers) {
    return send(method, path, BodyPublishers.ofString(body), headers);
  }

  ApiResponse send(String method, String path, HttpRequest.BodyPublisher body, String... headers) {
    HttpRequest.Builder request = HttpRequest.newBuilder(url.resolve(path)).method(method, body);
    if (!token.isEmpty()) {
      request.header("Authorization", "Bearer " + token);
    }
    if (headers.length > 0) {
      request.headers(headers);
    }
    try {
      ApiResponse response =
          new ApiResponse(httpClient.send(request.build(), BodyHandlers.ofByteArray()));
      OpenApiDocument.checkResponse(response);
      return response;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  double readMetric(String name) {
    return get("/metrics")
        .getText()
        .lines()
        .filter(line -> line.startsWith(name + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
        .findFirst()
        .orElseThrow();
  }

  ApiResponse query(String sql) {
    return postQuery(Json.createObject().put("sql", sql).toString());
  }

  ApiResponse postQuery(String body) {
    return send("POST", "/v1/query", body);
  }

  ApiResponse commit(String body) {
    return commit(UUID.randomUUID().toString(), body);
  }

  ApiResponse commit(String key, String body) {
    return send("POST", "/v1/commits", body, "Idempotency-Key", key);
  }

  ApiResponse commitSql(String... statements) {
    ObjectNode request = Json.createObject();
    ArrayNode operations = request.putArray("operations");
    for (String sql : statements) {
      operations.addObject().put("op", "sql").put("sql", sql);
    }
    return commit(request.toString());
  }

  ApiResponse append(String table, String rows) {
    return commit(formatAppend(table, rows));
  }

  static String formatAppend(String table, String rows) {
    return "{\"operations\": [{\"op\": \"append\", \"table\": \"%s\", \"rows\": %s}]}"
        .formatted(table, rows);
  }
}
