package dev.lockstep.storage;

import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to reach an S3-compatible store.
 *
 * @param endpoints equivalent servers that requests are spread over, with failover; empty for AWS
 * @param credentials null for the AWS default credentials chain
 * @param trustedCertificate a PEM file that replaces the JVM's trust store, or null
 * @param kmsKeyId the key that uploads name for SSE-KMS; null for the bucket's default encryption
 * @param signer if not null, it signs every request, and no credentials are used
 */
public record S3Config(
    StoreLocation location,
    List<URI> endpoints,
    String region,
    @Nullable S3Credentials credentials,
    @Nullable Path trustedCertificate,
    @Nullable String kmsKeyId,
    @Nullable RequestSigner signer) {
  public static final String DEFAULT_REGION = "us-east-1";

  public S3Config {
    endpoints = List.copyOf(endpoints);
    for (URI endpoint : endpoints) {
      boolean isHttp = "http".equals(endpoint.getScheme()) || "https".equals(endpoint.getScheme());
      if (!isHttp || endpoint.getHost() == null) {
        throw new IllegalArgumentException(
            "endpoint '%s' is not of the form http(s)://host:port".formatted(endpoint));
      }
    }
    if (region.isBlank()) {
      throw new IllegalArgumentException("region is blank");
    }
  }

  public S3Config(
      StoreLocation location,
      List<URI> endpoints,
      String region,
      @Nullable S3Credentials credentials,
      @Nullable Path trustedCertificate,
      @Nullable String kmsKeyId) {
    this(location, endpoints, region, credentials, trustedCertificate, kmsKeyId, null);
  }

  public S3Config withEndpoints(List<URI> newEndpoints) {
    return new S3Config(
        location, newEndpoints, region, credentials, trustedCertificate, kmsKeyId, signer);
  }

  /** Returns the configuration for a self-hosted store. */
  public static S3Config forEndpoints(
      String location, List<URI> endpoints, S3Credentials credentials) {
    return new S3Config(
        StoreLocation.parse(location), endpoints, DEFAULT_REGION, credentials, null, null);
  }
}
