package dev.lockstep.benchmark.targets;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.benchmark.data.Dataset;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The tokens or JWTs with the claim {@code tenant}, which all datasets of a run share. Thread-safe.
 */
final class TenantTokens {
  private static final int CONCURRENT_REQUEST_COUNT = 32;
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private record Token(String id, String secret) {}

  private final Supplier<URI> nodeUrls;
  private final String adminToken;
  private final Map<Integer, Token> tokensByTenant = new ConcurrentHashMap<>();

  private volatile @Nullable TenantJwts jwts;

  TenantTokens(Supplier<URI> nodeUrls, String adminToken) {
    this.nodeUrls = nodeUrls;
    this.adminToken = adminToken;
  }

  /** Creates the missing tokens of the tenants below {@code tenantCount}. */
  synchronized void createTokens(int tenantCount) {
    // One node combines concurrent changes, whereas several would compete for each log entry.
    URI url = nodeUrls.get().resolve("/v1/tokens");
    runForTenants(
        IntStream.range(tokensByTenant.size(), tenantCount),
        (client, tenant) -> {
          byte[] body =
              ApiJson.encodeObject(
                  Map.of(
                      "name",
                      "bench-" + tenant,
                      "read",
                      List.of("*"),
                      "claims",
                      Map.of("tenant", Integer.toString(tenant))));
          JsonNode token =
              ApiJson.decodeObject(
                  sendRequest(
                      client,
                      HttpRequest.newBuilder(url)
                          .POST(HttpRequest.BodyPublishers.ofByteArray(body))));
          tokensByTenant.put(
              tenant, new Token(token.required("id").asText(), token.required("token").asText()));
        });
  }

  /** Registers the issuer of this run's JWTs, unless that has been done. */
  synchronized void createIssuer() {
    if (jwts == null) {
      TenantJwts issuer = new TenantJwts();
      sendSingleRequest(
          HttpRequest.newBuilder(nodeUrls.get().resolve("/v1/issuers"))
              .POST(HttpRequest.BodyPublishers.ofByteArray(issuer.encodeIssuer())));
      jwts = issuer;
    }
  }

  /** Returns the admin token if this target has created none, as for a {@link StubServer}. */
  String getSecret(Dataset dataset, int tenant) {
    TenantJwts issuer = jwts;
    if (issuer != null) {
      return issuer.getJwt(dataset.getTenantId(tenant).toString());
    }
    return tokensByTenant.isEmpty()
        ? adminToken
        : requireNonNull(tokensByTenant.get(tenant)).secret();
  }

  synchronized void revokeTokens() {
    TenantJwts issuer = jwts;
    if (issuer != null) {
      jwts = null;
      sendSingleRequest(
          HttpRequest.newBuilder(nodeUrls.get().resolve("/v1/issuers/" + issuer.getIssuerName()))
              .DELETE());
    }
    if (tokensByTenant.isEmpty()) {
      return;
    }
    URI url = nodeUrls.get();
    runForTenants(
        tokensByTenant.keySet().stream().mapToInt(Integer::intValue),
        (client, tenant) -> {
          String id = requireNonNull(tokensByTenant.remove(tenant)).id();
          var _ =
              sendRequest(client, HttpRequest.newBuilder(url.resolve("/v1/tokens/" + id)).DELETE());
        });
  }

  private void sendSingleRequest(HttpRequest.Builder builder) {
    try (HttpClient client = createClient()) {
      var _ = sendRequest(client, builder);
    }
  }

  private static HttpClient createClient() {
    return HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  }

  private static void runForTenants(IntStream tenants, ObjIntConsumer<HttpClient> task) {
    try (HttpClient client = createClient();
        ExecutorService executor =
            Executors.newFixedThreadPool(CONCURRENT_REQUEST_COUNT, Thread.ofVirtual().factory())) {
      tenants
          .mapToObj(tenant -> executor.submit(() -> task.accept(client, tenant), true))
          .toList()
          .forEach(Futures::await);
    }
  }

  private byte[] sendRequest(HttpClient client, HttpRequest.Builder builder) {
    HttpRequest request =
        builder
            .headers("Authorization", "Bearer " + adminToken, "Content-Type", "application/json")
            .timeout(TIMEOUT)
            .build();
    HttpResponse<byte[]> response =
        Futures.await(client.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray()));
    if (response.statusCode() / 100 != 2) {
      throw new LockstepException(
          ErrorCode.UNAVAILABLE,
          "%s returned status %d: %s"
              .formatted(request, response.statusCode(), new String(response.body(), UTF_8)));
    }
    return response.body();
  }
}
