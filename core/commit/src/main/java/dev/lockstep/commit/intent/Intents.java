package dev.lockstep.commit.intent;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.commit.outcome.KeyHash;
import java.util.List;
import java.util.Optional;

/** Reads the intents in the catalog. Only the sequencer writes them. */
public final class Intents {
  public static final String DIRECTORY = "/intents";

  private Intents() {}

  /** Returns at least the intents that were open during the whole call. */
  public static List<Intent> listIntents(Catalog catalog) {
    return catalog.listEntries(DIRECTORY).stream()
        .map(entry -> Intent.fromBytes(entry.value()))
        .toList();
  }

  /** Reads the intent of {@code key} linearizably. */
  public static Optional<Intent> findIntent(Catalog catalog, ScopedKey key) {
    return catalog.read(getPath(key.encode())).map(entry -> Intent.fromBytes(entry.value()));
  }

  static String getPath(String encodedKey) {
    return DIRECTORY + "/" + KeyHash.of(encodedKey);
  }

  public static int countIntents(Catalog catalog) {
    return catalog.list(DIRECTORY).size();
  }
}
