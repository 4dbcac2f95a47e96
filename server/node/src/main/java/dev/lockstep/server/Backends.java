package dev.lockstep.server;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.commit.witness.WitnessTransport;
import dev.lockstep.storage.ObjectStore;
import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The durable state that a node works on. Whoever opened the clients closes them.
 *
 * @param storeEndpoints told to clients that stage their own files; empty for Amazon S3
 */
public record Backends(
    Catalog catalog,
    WitnessTransport witnesses,
    ObjectStore store,
    List<URI> storeEndpoints,
    String storeRegion,
    @Nullable String storeKmsKeyId) {
  /** Creates the backends for a catalog without witnesses, and a bucket's default encryption. */
  public Backends(
      Catalog catalog, ObjectStore store, List<URI> storeEndpoints, String storeRegion) {
    this(catalog, WitnessTransport.NONE, store, storeEndpoints, storeRegion, null);
  }

  public Backends {
    storeEndpoints = List.copyOf(storeEndpoints);
  }
}
