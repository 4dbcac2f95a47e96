package dev.lockstep.commit.witness;

import java.util.concurrent.CompletableFuture;

/** Carries requests to each {@link Witness} of a warehouse. Thread-safe. */
public interface WitnessTransport {
  /** For a catalog that has no witnesses. */
  WitnessTransport NONE =
      new WitnessTransport() {
        @Override
        public int discoverWitnesses() {
          return 0;
        }

        @Override
        public CompletableFuture<byte[]> sendRequest(int witnessIndex, byte[] request) {
          return CompletableFuture.failedFuture(
              new IllegalStateException("the catalog has no witnesses"));
        }
      };

  /** Returns the number of witnesses if all of them are reachable, and otherwise 0. May block. */
  int discoverWitnesses();

  /** Never blocks. The response may never arrive, and its callbacks must not block. */
  CompletableFuture<byte[]> sendRequest(int witnessIndex, byte[] request);
}
