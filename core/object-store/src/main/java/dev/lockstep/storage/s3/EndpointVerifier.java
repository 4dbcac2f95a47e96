package dev.lockstep.storage.s3;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.storage.StoreLocation.Address;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * Keeps requests from an endpoint until it has found a new object that another endpoint stored. The
 * endpoint of a backup would otherwise take the only copy of some writes. Thread-safe.
 */
final class EndpointVerifier {
  private static final Logger LOG = LoggerFactory.getLogger(EndpointVerifier.class);

  /**
   * An object that was sent to the endpoint of {@code writer} alone. Without a writer, it is an
   * existing object, which is never deleted.
   */
  record Probe(Address address, @Nullable S3Client writer) {}

  private final Map<S3Client, Probe> pendingProbes = new ConcurrentHashMap<>();
  private volatile @Nullable String mismatchMessage;

  void requireProbe(Probe probe, List<S3Client> clients) {
    clients.stream()
        .filter(client -> !client.equals(probe.writer()))
        .forEach(client -> pendingProbes.put(client, probe));
  }

  /** Throws if the endpoint of {@code client} lacks the probe. The last one deletes the probe. */
  void verifyEndpoint(S3Client client) throws IOException {
    Probe probe = pendingProbes.get(client);
    if (probe == null) {
      return;
    }
    OptionalLong size =
        ObjectReader.sendHead(
            client,
            probe.address(),
            overrides ->
                overrides.putExecutionAttribute(WritePositionInterceptor.IS_UNVERIFIED, true));
    if (size.isPresent()) {
      if (pendingProbes.remove(client, probe)
          && pendingProbes.isEmpty()
          && probe.writer() != null) {
        deleteProbe(client, probe.address());
      }
    } else if (probe.equals(pendingProbes.get(client))) {
      // The second lookup excludes a concurrent verification that has deleted the probe.
      String message =
          "endpoint %s lacks object %s, which %s has stored; list the endpoints of one store only"
              .formatted(
                  getUrl(client),
                  probe.address().key(),
                  probe.writer() == null
                      ? "another endpoint"
                      : "endpoint " + getUrl(probe.writer()));
      LOG.error("{}", message);
      mismatchMessage = message;
      throw new IOException(message);
    }
  }

  List<URI> listPendingEndpoints() {
    return pendingProbes.keySet().stream().map(EndpointVerifier::getUrl).toList();
  }

  boolean hasMismatch() {
    return mismatchMessage != null;
  }

  void checkNoMismatch() {
    String message = mismatchMessage;
    if (message != null) {
      deletePendingProbe();
      throw new LockstepException(ErrorCode.INVALID_REQUEST, message);
    }
  }

  void checkNonePending() {
    List<URI> endpoints = listPendingEndpoints();
    if (!endpoints.isEmpty()) {
      deletePendingProbe();
      throw new LockstepException(
          ErrorCode.UNAVAILABLE,
          "the store endpoints %s do not respond, so the others could be those of a copy; start them, or remove them from store-endpoints"
              .formatted(endpoints));
    }
  }

  private void deletePendingProbe() {
    pendingProbes.values().stream()
        .findAny()
        .ifPresent(
            probe -> {
              if (probe.writer() != null) {
                deleteProbe(probe.writer(), probe.address());
              }
            });
  }

  private static void deleteProbe(S3Client client, Address address) {
    try {
      client.deleteObject(request -> request.bucket(address.bucket()).key(address.key()));
    } catch (SdkException e) {
      LOG.warn("cannot delete the probe {}: {}", address.key(), e.getMessage());
    }
  }

  private static URI getUrl(S3Client client) {
    return client.serviceClientConfiguration().endpointOverride().orElseThrow();
  }
}
