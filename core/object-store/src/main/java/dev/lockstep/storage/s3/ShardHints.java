package dev.lockstep.storage.s3;

import dev.lockstep.common.HeldShards;
import dev.lockstep.storage.StoreLocation.Address;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.services.s3.S3Client;

/** Learns from responses which endpoints of a bundled store hold which keys. Thread-safe. */
final class ShardHints {
  private final Map<S3Client, HeldShards> hintsByClient = new ConcurrentHashMap<>();
  private final AtomicLong maxEpoch = new AtomicLong();

  /** Returns an interceptor for the client that {@code client} supplies once it is built. */
  ExecutionInterceptor createInterceptor(Supplier<S3Client> client) {
    return new ExecutionInterceptor() {
      @Override
      public void afterTransmission(
          Context.AfterTransmission context, ExecutionAttributes attributes) {
        context
            .httpResponse()
            .firstMatchingHeader(HeldShards.HEADER)
            .ifPresent(value -> recordHeader(client.get(), value));
      }
    };
  }

  void recordHeader(S3Client client, String value) {
    HeldShards.parse(value)
        .ifPresent(
            hint -> {
              hintsByClient.put(client, hint);
              maxEpoch.accumulateAndGet(hint.epoch(), Math::max);
            });
  }

  /** An endpoint without a current hint counts as a holder, so that a request brings its hint. */
  Predicate<S3Client> selectHolders(Address address) {
    if (hintsByClient.isEmpty()) {
      return _ -> true;
    }
    int keyHash = HeldShards.hashKey(HeldShards.getStorageKey(address.bucket(), address.key()));
    long epoch = maxEpoch.get();
    return client -> {
      HeldShards hint = hintsByClient.get(client);
      return hint == null || hint.epoch() < epoch || hint.containsKey(keyHash);
    };
  }
}
