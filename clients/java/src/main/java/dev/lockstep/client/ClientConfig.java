package dev.lockstep.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.storage.S3Credentials;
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
 * @param storeCredentials for uploads to the object store; null lets nodes sign each request
 * @param trustedCertificate a PEM file that replaces the JVM's trust store, or null
 * @param requestTimeout how long one node may take to answer before the next one is tried
 * @param retryTimeout how long a request is retried
 */
public record ClientConfig(
    List<URI> urls,
    String token,
    @Nullable S3Credentials storeCredentials,
    @Nullable Path trustedCertificate,
    Duration requestTimeout,
    Duration retryTimeout) {
  public ClientConfig {
    urls = new HttpConfig(urls, token, trustedCertificate, requestTimeout, retryTimeout).urls();
  }

  public static ClientConfig of(List<URI> urls, String token) {
    return new ClientConfig(
        urls,
        token,
        null,
        null,
        HttpConfig.DEFAULT_REQUEST_TIMEOUT,
        HttpConfig.DEFAULT_RETRY_TIMEOUT);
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
    ClientConfig config = of(urls, cluster.required("token").asText());
    JsonNode store = cluster.path("store_credentials");
    return store.isObject()
        ? config.withStoreCredentials(
            new S3Credentials(
                store.required("access_key_id").asText(),
                store.required("secret_access_key").asText()))
        : config;
  }

  public ClientConfig withUrls(List<URI> newUrls) {
    return new ClientConfig(
        newUrls, token, storeCredentials, trustedCertificate, requestTimeout, retryTimeout);
  }

  public ClientConfig withStoreCredentials(S3Credentials credentials) {
    return new ClientConfig(
        urls, token, credentials, trustedCertificate, requestTimeout, retryTimeout);
  }

  public ClientConfig withTrustedCertificate(Path pemFile) {
    return new ClientConfig(urls, token, storeCredentials, pemFile, requestTimeout, retryTimeout);
  }

  public ClientConfig withTimeouts(Duration newRequestTimeout, Duration newRetryTimeout) {
    return new ClientConfig(
        urls, token, storeCredentials, trustedCertificate, newRequestTimeout, newRetryTimeout);
  }

  HttpConfig toHttpConfig() {
    return new HttpConfig(urls, token, trustedCertificate, requestTimeout, retryTimeout);
  }

  /** Omits the secrets. */
  @Override
  public String toString() {
    return "ClientConfig" + urls;
  }
}
