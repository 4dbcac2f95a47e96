package dev.lockstep.commit.witness;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.common.MonotonicClock;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The only witness of a catalog that is in this process. Thread-safe. */
public final class LocalWitness implements WitnessTransport {
  private final Witness witness;

  public LocalWitness(Catalog catalog) {
    this.witness = new Witness(catalog, /* startId= */ 1, MonotonicClock.SYSTEM);
  }

  @Override
  public List<Integer> discoverWitnesses(List<Integer> currentIds) {
    return List.of(0);
  }

  @Override
  public CompletableFuture<byte[]> sendRequest(int witnessId, byte[] request) {
    return CompletableFuture.completedFuture(witness.handleRequest(request));
  }
}
