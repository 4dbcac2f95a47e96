package dev.lockstep.server;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.server.auth.StoreIdentity;
import dev.lockstep.storage.ObjectStore;
import java.net.URI;
import java.util.List;
import java.util.Set;

/** Identifies the store whose {@code endpoints} a {@link StoreEndpoints#confirmMove} recorded. */
public record MovedStoreIdentity(Catalog catalog, ObjectStore store, List<URI> endpoints)
    implements StoreIdentity {
  @Override
  public Set<String> listAddresses() {
    return StoreEndpoints.read(catalog).listAddresses(store);
  }

  @Override
  public void checkWritable() {
    if (!StoreEndpoints.read(catalog).getEndpoints().containsAll(endpoints)) {
      throw new LockstepException(
          ErrorCode.UNAVAILABLE, "another move has replaced the store endpoints " + endpoints);
    }
  }
}
