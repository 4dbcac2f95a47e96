package dev.lockstep.server.auth;

import java.util.Set;

/** A store with one address, to which every node is known to write. */
record FixedStoreIdentity(String address) implements StoreIdentity {
  @Override
  public Set<String> listAddresses() {
    return Set.of(address);
  }

  @Override
  public void checkWritable() {}
}
