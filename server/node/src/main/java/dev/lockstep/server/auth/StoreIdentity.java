package dev.lockstep.server.auth;

import java.util.Set;

/** Distinguishes a warehouse's object store from its copies. */
public interface StoreIdentity {
  /** Returns the bucket and prefix at each endpoint that the catalog has recorded. */
  Set<String> listAddresses();

  /** Throws {@code UNAVAILABLE} unless this node is known to write to that store, in its format. */
  void checkWritable();
}
