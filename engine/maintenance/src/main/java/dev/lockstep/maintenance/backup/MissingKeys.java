package dev.lockstep.maintenance.backup;

import dev.lockstep.storage.ObjectPage;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSummary;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Looks up many keys. The objects of one backup are most of a location if the warehouse changes
 * slowly, and few among millions otherwise, so it lists only where a page settles enough keys.
 */
final class MissingKeys {
  /** About the price of a LIST in HEADs. */
  private static final int MIN_KEYS_PER_PAGE = 16;

  private static final int LOOKUPS_PER_SPARSE_PAGE = 1_000;

  private MissingKeys() {}

  /** Returns those of the ASCII {@code keys} that {@code store} lacks. */
  static Set<String> findMissingKeys(ObjectStore store, Collection<String> keys) {
    NavigableSet<String> pending = new TreeSet<>(keys);
    Set<String> missing = ConcurrentHashMap.newKeySet();
    while (!pending.isEmpty()) {
      if (pending.size() < MIN_KEYS_PER_PAGE
          || settlePage(store, pending, missing) < MIN_KEYS_PER_PAGE) {
        List<String> batch = pending.stream().limit(LOOKUPS_PER_SPARSE_PAGE).toList();
        pending.headSet(batch.getLast(), true).clear();
        ObjectCopier.runConcurrently(
            batch,
            key -> {
              if (store.findSize(key).isEmpty()) {
                missing.add(key);
              }
            },
            () -> {});
      }
    }
    return missing;
  }

  /** Removes the keys that one page of the listing spans from {@code pending}, and counts them. */
  private static int settlePage(
      ObjectStore store, NavigableSet<String> pending, Set<String> missing) {
    String firstKey = pending.getFirst();
    ObjectPage page = store.listObjects("", firstKey.substring(0, firstKey.length() - 1));
    Set<String> spanned =
        page.truncated() ? pending.headSet(page.objects().getLast().key(), true) : pending;
    int spannedCount = spanned.size();
    page.objects().stream().map(ObjectSummary::key).forEach(spanned::remove);
    missing.addAll(spanned);
    spanned.clear();
    return spannedCount;
  }
}
