package dev.lockstep.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.storage.RequestSigner;
import dev.lockstep.storage.S3Config;
import dev.lockstep.storage.S3Credentials;
import dev.lockstep.storage.StoreLocation;
import java.io.Serializable;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where a cluster keeps its objects. It holds no secret. */
record StoreAddress(String location, List<URI> endpoints, String region, @Nullable String kmsKeyId)
    implements Serializable {
  StoreAddress {
    endpoints = List.copyOf(endpoints);
  }

  static StoreAddress fromJson(JsonNode store) {
    return new StoreAddress(
        store.required("location").asText(),
        store
            .path("endpoints")
            .valueStream()
            .map(endpoint -> URI.create(endpoint.asText()))
            .toList(),
        store.required("region").asText(),
        store.path("kms_key_id").textValue());
  }

  S3Config toConfig(
      @Nullable S3Credentials credentials,
      @Nullable Path trustedCertificate,
      @Nullable RequestSigner signer) {
    return new S3Config(
        StoreLocation.parse(location),
        endpoints,
        region,
        credentials,
        trustedCertificate,
        kmsKeyId,
        signer);
  }
}
