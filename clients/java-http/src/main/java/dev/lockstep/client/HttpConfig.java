package dev.lockstep.client;

import static com.google.common.base.Preconditions.checkArgument;

import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to reach the HTTP API of a cluster.
 *
 * @param urls any of its nodes; requests fail over between them
 * @param trustedCertificate a PEM file that replaces the JVM's trust store, or null
 * @param requestTimeout how long one node may take to answer before the next one is tried
 * @param retryTimeout how long a request is retried
 */
public record HttpConfig(
    List<URI> urls,
    String token,
    @Nullable Path trustedCertificate,
    Duration requestTimeout,
    Duration retryTimeout) {
  static final Duration DEFAULT_REQUEST_TIMEOUT = Duration.ofSeconds(60);
  static final Duration DEFAULT_RETRY_TIMEOUT = Duration.ofMinutes(2);

  public HttpConfig {
    urls = List.copyOf(urls);
    checkArgument(!urls.isEmpty(), "urls is empty");
    for (URI url : urls) {
      checkArgument(
          url.getHost() != null
              && ("http".equals(url.getScheme()) || "https".equals(url.getScheme())),
          "url '%s' is not of the form http(s)://host:port",
          url);
    }
    checkArgument(
        requestTimeout.compareTo(Duration.ZERO) > 0,
        "requestTimeout=%s is not positive",
        requestTimeout);
  }

  public static HttpConfig of(List<URI> urls, String token) {
    return new HttpConfig(urls, token, null, DEFAULT_REQUEST_TIMEOUT, DEFAULT_RETRY_TIMEOUT);
  }

  /** Omits the token. */
  @Override
  public String toString() {
    return "HttpConfig" + urls;
  }
}
