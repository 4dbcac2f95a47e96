package dev.lockstep.benchmark.targets;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.benchmark.data.Statement;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.hc.core5.http.io.entity.EntityUtils;

/** Sends single requests to one node, without retries. Thread-safe. */
public final class NodeClient implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  private final URI url;
  private final String token;
  private final HttpEndpoint http;
  private final PostgresEndpoint postgres;

  public NodeClient(URI url, String token) {
    this.url = url;
    this.token = token;
    this.http = new HttpEndpoint(url);
    this.postgres = LockstepTarget.createPostgresEndpoint(url, token);
  }

  public Target.QueryResult queryHttpPort(String sql) {
    return ApiJson.decodeQueryResult(
        sendRequest("/v1/query", ApiJson.encodeObject(Map.of("sql", sql))));
  }

  public Target.QueryResult queryPostgresPort(String sql) {
    try {
      return new Target.QueryResult(
          0,
          postgres.runTask(
              connection ->
                  PostgresEndpoint.executePipeline(connection, List.of(Statement.of(sql)))));
    } catch (SQLException e) {
      throw new LockstepException(ErrorCode.UNAVAILABLE, e.toString(), e);
    }
  }

  public LockstepTarget createTarget() {
    return new LockstepTarget(List.of(url), List.of(url), token, false, QueryProtocol.ARROW);
  }

  public void clearCaches() {
    var _ = sendRequest("/v1/cache/clear", ApiJson.encodeObject(Map.of()));
  }

  public JsonNode fetchJson(String path) {
    return ApiJson.decodeObject(sendRequest(path, new byte[0]));
  }

  public double fetchMetric(String series) {
    return Probes.createNodeProbe(url, token, Pattern.compile(series), null).readValue(series);
  }

  private byte[] sendRequest(String path, byte[] body) {
    try {
      return http.sendRequest(
          path,
          Map.of("Authorization", "Bearer " + token),
          RequestBody.ofJson(body),
          TIMEOUT,
          response -> {
            byte[] content =
                response.getEntity() == null
                    ? new byte[0]
                    : EntityUtils.toByteArray(response.getEntity());
            if (response.getCode() / 100 != 2) {
              throw new IOException(
                  "status %d: %s".formatted(response.getCode(), new String(content, UTF_8)));
            }
            return content;
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    http.close();
    postgres.close();
  }
}
