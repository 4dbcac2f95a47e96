package dev.lockstep.server;

import com.google.common.base.Joiner;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Entry;
import dev.lockstep.catalog.Operation;
import dev.lockstep.catalog.TransactionResult;
import dev.lockstep.commit.warehouse.RootEntry;
import dev.lockstep.commit.warehouse.Warehouse;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.WritePosition;
import dev.lockstep.storage.ObjectStore;
import java.net.URI;
import java.util.List;
import java.util.Optional;

/**
 * One revision of the catalog's record of the endpoints that reach the warehouse's store. A copy
 * can hold every object, so only its endpoints tell it from the store.
 */
public final class StoreEndpoints {
  /** Stands for a config without {@code store-endpoints}. */
  static final URI AMAZON_S3 = URI.create("amazon-s3");

  static final String PATH = "/store-endpoints";

  /** Keeps the entry within one transaction. A node whose endpoint was dropped proves it again. */
  private static final int MAX_ENDPOINT_COUNT = 512;

  private final Catalog catalog;
  private final Optional<Entry> entry;

  private StoreEndpoints(Catalog catalog) {
    this.catalog = catalog;
    this.entry = catalog.read(PATH);
  }

  public static StoreEndpoints read(Catalog catalog) {
    return new StoreEndpoints(catalog);
  }

  /** Returns those of the {@code configuredEndpoints} that {@code store} sends requests to. */
  public static List<URI> listVerified(ObjectStore store, List<URI> configuredEndpoints) {
    List<URI> unverified = store.listUnverifiedEndpoints();
    return configuredEndpoints.isEmpty()
        ? List.of(AMAZON_S3)
        : configuredEndpoints.stream().filter(endpoint -> !unverified.contains(endpoint)).toList();
  }

  /** Returns the {@code store-endpoints} that reach only the {@code recorded} endpoint. */
  static List<URI> toConfigured(URI recorded) {
    return recorded.equals(AMAZON_S3) ? List.of() : List.of(recorded);
  }

  /** Returns the newest first, and none before the first node of this release has started. */
  List<URI> getEndpoints() {
    return entry.stream()
        .flatMap(found -> found.value().toStringUtf8().lines())
        .map(URI::create)
        .toList();
  }

  /** Returns false if the record has changed since it was read, or if the result is unknown. */
  boolean addEndpoints(List<URI> endpoints) {
    return catalog.transact(createWrite(Iterables.concat(endpoints, getEndpoints())))
        instanceof TransactionResult.Applied;
  }

  /** Declares that {@code endpoints} reach the store, and that all others must prove it. */
  public void replaceEndpoints(List<URI> endpoints) {
    applyOperations(List.of(createWrite(endpoints)));
  }

  /**
   * Like {@link #replaceEndpoints}, and locks out the nodes that have already started. One that is
   * frozen or cut off is not registered, but would resume on the former store.
   */
  public void confirmMove(List<URI> endpoints, List<WritePosition> storePositions) {
    applyOperations(
        ImmutableList.<Operation>builder()
            .add(createWrite(endpoints), RootEntry.createPositionUpdate(catalog, storePositions))
            .addAll(Warehouse.createIdRenewal(catalog))
            .build());
  }

  private void applyOperations(List<Operation> operations) {
    TransactionResult result = catalog.transact(operations);
    if (!(result instanceof TransactionResult.Applied)) {
      throw new LockstepException(
          ErrorCode.UNAVAILABLE,
          "the catalog answered %s to the store endpoints; run `lockstep catalog set-store-endpoints`"
              .formatted(result));
    }
  }

  private Operation createWrite(Iterable<URI> endpoints) {
    ByteString value =
        ByteString.copyFromUtf8(
            Joiner.on('\n')
                .join(Iterables.limit(ImmutableSet.copyOf(endpoints), MAX_ENDPOINT_COUNT)));
    return entry
        .<Operation>map(found -> new Operation.Update(PATH, found.revision(), value))
        .orElse(new Operation.Create(PATH, value));
  }
}
