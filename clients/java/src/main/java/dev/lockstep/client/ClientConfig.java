package dev.lockstep.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to reach a cluster.
 *
 * @param urls any of its nodes; requests fail over between them
 * @param trustedCertificate a PEM file that replaces the JVM's trust store, or null
 * @param requestTimeout how long one node may take to answer before the next one is tried
 * @param retryTimeout how long a request is retried
 */
public record ClientConfig(
    List<URI> urls,
    String token,
    @Nullable Path trustedCertificate,
    Duration requestTimeout,
    Duration retryTimeout) {
  public ClientConfig {
    urls = List.copyOf(urls);
    checkArgument(!urls.isEmpty(), "urls is empty");
    for (URI url : urls) {
      checkArgument(
          url.getHost() != null
              && ("http".equals(url.getScheme()) || "https".equals(url.getScheme())),
          "url '%s' is not of the form http(s)://host:port",
          url);
    }
    checkArgument(requestTimeout.isPositive(), "requestTimeout=%s is not positive", requestTimeout);
  }

  public static ClientConfig of(List<URI> urls, String token) {
    return new ClientConfig(urls, token, null, Duration.ofSeconds(60), Duration.ofSeconds(120));
  }

  /** Returns the configuration for the cluster of {@code lockstep cluster up --dir directory}. */
  public static ClientConfig fromClusterDirectory(Path directory) throws IOException {
    JsonNode cluster = Json.MAPPER.readTree(Files.readAllBytes(directory.resolve("cluster.json")));
    List<URI> urls =
        cluster
            .required("processes")
            .valueStream()
            .filter(process -> process.path("role").asText().equals("node"))
            .map(process -> URI.create(process.required("url").asText()))
            .toList();
    return of(urls, cluster.required("token").asText());
  }

  public ClientConfig withUrls(List<URI> newUrls) {
    return new ClientConfig(newUrls, token, trustedCertificate, requestTimeout, retryTimeout);
  }

  public ClientConfig withTrustedCertificate(Path pemFile) {
    return new ClientConfig(urls, token, pemFile, requestTimeout, retryTimeout);
  }

  public ClientConfig withTimeouts(Duration newRequestTimeout, Duration newRetryTimeout) {
    return new ClientConfig(urls, token, trustedCertificate, newRequestTimeout, newRetryTimeout);
  }

  /** Omits the secrets. */
  @Override
  public String toString() {
    return "ClientConfig" + urls;
  }
}
