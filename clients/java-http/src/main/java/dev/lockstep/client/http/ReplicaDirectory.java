package dev.lockstep.client.http;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.lockstep.common.MonotonicClock;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The replicas that responses have named for each dataset. Thread-safe.
 *
 * <p>An advertised address gets the token only if the user configured it, or if it is HTTPS and was
 * received over HTTPS. It may be unreachable from here, so it is used only after a health check,
 * which has no token and delays no request.
 */
final class ReplicaDirectory {
  static final Duration HEALTH_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration RECHECK_INTERVAL = Duration.ofSeconds(30);
  private static final int MAX_ENTRY_COUNT = 4_096;
  private static final int MAX_REPLICA_COUNT = 8;
  private static final Pattern NODE_URL =
      Pattern.compile("https?://([a-zA-Z0-9.-]+|\\[[\\p{XDigit}:]+]):\\d{1,5}");
  private static final Pattern QUALIFIED_TABLE =
      Pattern.compile("(?i)\\b(?:from|join)\\s+\"?(\\w+)\"?\\.(?!\"?\\w+\"?\\))");

  /** The state of one address. {@code isHealthy} is false while its check is running. */
  private record Health(boolean isHealthy, long sinceNanos) {}

  private final HttpClient http;
  private final Set<String> configuredUrls;
  private final MonotonicClock clock;
  private final Cache<String, List<String>> urlsByDataset =
      CacheBuilder.newBuilder().maximumSize(MAX_ENTRY_COUNT).build();
  private final Cache<String, Health> healthByUrl =
      CacheBuilder.newBuilder().maximumSize(MAX_ENTRY_COUNT).build();

  ReplicaDirectory(HttpClient http, List<String> configuredUrls, MonotonicClock clock) {
    this.http = http;
    this.configuredUrls = Set.copyOf(configuredUrls);
    this.clock = clock;
  }

  /** A wrong guess costs only the hop to the right node. */
  static @Nullable String guessDataset(String sql) {
    Matcher table = QUALIFIED_TABLE.matcher(sql);
    return table.find() ? Ascii.toLowerCase(requireNonNull(table.group(1))) : null;
  }

  /** Nodes rotate the list in each response, which spreads the queries. */
  Optional<String> findReplica(String dataset) {
    return Objects.requireNonNullElse(urlsByDataset.getIfPresent(dataset), List.<String>of())
        .stream()
        .filter(
            url ->
                Optional.ofNullable(healthByUrl.getIfPresent(url))
                    .filter(Health::isHealthy)
                    .isPresent())
        .findFirst();
  }

  /** Records the replicas that the node at {@code source} has listed in {@code header}. */
  void recordReplicas(String dataset, String source, String header) {
    List<String> urls =
        Splitter.on(',')
            .splitToStream(header)
            .limit(MAX_REPLICA_COUNT)
            .filter(
                url ->
                    configuredUrls.contains(url)
                        || (isSecure(source) && isSecure(url) && NODE_URL.matcher(url).matches()))
            .toList();
    urlsByDataset.put(dataset, urls);
    for (String url : urls) {
      Health health = healthByUrl.getIfPresent(url);
      if (health == null
          || (!health.isHealthy && clock.hasElapsed(health.sinceNanos, RECHECK_INTERVAL))) {
        recordFailure(url);
        NodeWatchdog.PROBE_EXECUTOR.execute(() -> checkHealth(url));
      }
    }
  }

  private static boolean isSecure(String url) {
    return url.startsWith("https:");
  }

  void recordFailure(String url) {
    healthByUrl.put(url, new Health(false, clock.getNanos()));
  }

  private void checkHealth(String url) {
    try {
      HttpRequest probe =
          HttpRequest.newBuilder(URI.create(url + "/health")).timeout(HEALTH_TIMEOUT).build();
      boolean isHealthy =
          http.send(probe, BodyHandlers.discarding()).statusCode() == HttpURLConnection.HTTP_OK;
      healthByUrl.put(url, new Health(isHealthy, clock.getNanos()));
    } catch (IOException | InterruptedException | IllegalArgumentException e) {
      recordFailure(url);
    }
  }
}
