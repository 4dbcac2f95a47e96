package dev.lockstep.server;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.commit.witness.LocalWitness;
import dev.lockstep.commit.witness.WitnessTransport;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.maintenance.backup.BackupLocations;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.RequestSigner;
import java.net.URI;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The durable state that a node works on. Whoever opened the clients closes them.
 *
 * @param storeEndpoints told to clients that stage their own files; empty for Amazon S3
 * @param storeFactory opens a client like {@code store}, but for other endpoints
 * @param storeSigner signs the store requests of clients with the credentials of {@code store}
 */
public record Backends(
    Catalog catalog,
    WitnessTransport witnesses,
    ObjectStore store,
    List<URI> storeEndpoints,
    String storeRegion,
    @Nullable String storeKmsKeyId,
    Function<List<URI>, ObjectStore> storeFactory,
    BackupLocations backupLocations,
    RequestSigner storeSigner) {
  private static final RequestSigner NO_STORE_SIGNER =
      _ -> {
        throw new LockstepException(ErrorCode.INVALID_REQUEST, "the store has no S3 interface");
      };

  static final Function<List<URI>, ObjectStore> NO_STORE_FACTORY =
      endpoints -> {
        throw new LockstepException(ErrorCode.UNAVAILABLE, "no client for " + endpoints);
      };

  /** Creates the backends for a store that clients cannot reach. */
  Backends(
      Catalog catalog,
      WitnessTransport witnesses,
      ObjectStore store,
      List<URI> storeEndpoints,
      String storeRegion,
      @Nullable String storeKmsKeyId,
      Function<List<URI>, ObjectStore> storeFactory,
      BackupLocations backupLocations) {
    this(
        catalog,
        witnesses,
        store,
        storeEndpoints,
        storeRegion,
        storeKmsKeyId,
        storeFactory,
        backupLocations,
        NO_STORE_SIGNER);
  }

  /**
   * Creates the backends for a catalog without witnesses, a bucket's default encryption, and no
   * client for other endpoints.
   */
  public Backends(
      Catalog catalog, ObjectStore store, List<URI> storeEndpoints, String storeRegion) {
    this(
        catalog,
        WitnessTransport.NONE,
        store,
        storeEndpoints,
        storeRegion,
        null,
        NO_STORE_FACTORY,
        BackupLocations.NONE);
  }

  public Backends {
    storeEndpoints = List.copyOf(storeEndpoints);
  }

  static Backends createInMemory() {
    Catalog catalog = new InMemoryCatalog();
    return new Backends(
        catalog,
        new LocalWitness(catalog),
        new InMemoryObjectStore(),
        List.of(),
        "none",
        null,
        NO_STORE_FACTORY,
        BackupLocations.NONE);
  }
}
