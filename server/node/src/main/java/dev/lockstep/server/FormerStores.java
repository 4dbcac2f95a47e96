package dev.lockstep.server;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.commit.warehouse.Warehouse;
import dev.lockstep.common.LockstepException;
import dev.lockstep.server.auth.CopySentinels;
import dev.lockstep.storage.ObjectStore;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns the store that a warehouse leaves into a copy. A catalog restore there would otherwise
 * revive revoked tokens, and continue the warehouse's backups.
 */
public final class FormerStores {
  private static final Logger LOG = LoggerFactory.getLogger(FormerStores.class);

  private FormerStores() {}

  /**
   * Records the move in {@code store}, and marks each other store at a recorded endpoint.
   *
   * @param endpoints those of {@code store}
   * @return the recorded endpoints that could not be compared or marked
   */
  public static List<URI> markAsCopies(
      Catalog catalog,
      ObjectStore store,
      List<URI> endpoints,
      Function<List<URI>, ObjectStore> storeFactory) {
    String moveKey = Warehouse.recordMove(store);
    List<URI> failedEndpoints = new ArrayList<>();
    for (URI endpoint :
        StoreEndpoints.read(catalog).getEndpoints().stream()
            .filter(recorded -> !endpoints.contains(recorded))
            .limit(StoreEndpointCheck.MAX_PROBED_ENDPOINT_COUNT)
            .toList()) {
      try (ObjectStore former = storeFactory.apply(StoreEndpoints.toConfigured(endpoint))) {
        Warehouse.verifyMarker(catalog, former);
        if (former.findSize(moveKey).isEmpty()) {
          CopySentinels.markAsCopy(former);
        }
      } catch (LockstepException e) {
        LOG.debug("cannot mark the store at endpoint {}", endpoint, e);
        failedEndpoints.add(endpoint);
      }
    }
    return failedEndpoints;
  }
}
