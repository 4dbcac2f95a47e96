package dev.lockstep.commit.intent;

import dev.lockstep.catalog.Catalog;
import java.util.List;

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

  public static int countIntents(Catalog catalog) {
    return catalog.list(DIRECTORY).size();
  }
}
