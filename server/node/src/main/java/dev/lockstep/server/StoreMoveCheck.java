package dev.lockstep.server;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.commit.warehouse.Warehouse;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/** Detects a {@link StoreEndpoints#confirmMove} after this node's start. Thread-safe. */
final class StoreMoveCheck implements AutoCloseable {
  private final Catalog catalog;
  private final String catalogId;
  private final AtomicBoolean isNotified = new AtomicBoolean(true);
  private final List<Catalog.Subscription> subscriptions;

  StoreMoveCheck(Catalog catalog, String catalogId) {
    this.catalog = catalog;
    this.catalogId = catalogId;
    this.subscriptions =
        List.of(
            catalog.watch(StoreEndpoints.PATH, () -> isNotified.set(true)),
            catalog.watchSession(() -> isNotified.set(true)));
  }

  /** Throws {@code INVALID_REQUEST} if the catalog has another id than at this node's start. */
  void checkCatalogId() {
    if (!Warehouse.findCatalogId(catalog).orElse(catalogId).equals(catalogId)) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "`lockstep catalog set-store-endpoints` or `restore` ran after this node had started; restart it with the current store-endpoints");
    }
  }

  /** Like {@link #checkCatalogId}, but reads the catalog only after a notification. */
  void checkIfNotified() {
    if (isNotified.getAndSet(false)) {
      try {
        checkCatalogId();
      } catch (RuntimeException e) {
        isNotified.set(true);
        throw e;
      }
    }
  }

  @Override
  public void close() {
    subscriptions.forEach(Catalog.Subscription::close);
  }
}
