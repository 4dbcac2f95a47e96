package dev.lockstep.commit.witness;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Carries requests to each {@link Witness} of a warehouse. Thread-safe. */
public interface WitnessTransport {
  /** For a catalog that has no witnesses. */
  WitnessTransport NONE =
      new WitnessTransport() {
        @Override
        public List<Integer> discoverWitnesses(List<Integer> currentIds) {
          return currentIds;
        }

        @Override
        public CompletableFuture<byte[]> sendRequest(int witnessId, byte[] request) {
          return CompletableFuture.failedFuture(
              new IllegalStateException("the catalog has no witnesses"));
        }
      };

  /**
   * Returns the sorted ids of the catalog's witnesses if all that {@code currentIds} lacks are
   * reachable, and otherwise {@code currentIds}. May block.
   */
  List<Integer> discoverWitnesses(List<Integer> currentIds);

  /** Never blocks. The response may never arrive, and its callbacks must not block. */
  CompletableFuture<byte[]> sendRequest(int witnessId, byte[] request);
}
