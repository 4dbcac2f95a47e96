package dev.lockstep.maintenance.cleanup;

import com.google.common.hash.BloomFilter;
import dev.lockstep.commit.retention.SnapshotLease;
import dev.lockstep.format.ledger.ObjectLedger;
import dev.lockstep.format.pack.NodeFetcher;
import dev.lockstep.format.root.Head;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.maintenance.MaintenanceContext;

/**
 * A superset of the ledger's object keys, for one pass of the orphan scan. Not thread-safe.
 *
 * <p>It is a Bloom filter, so a false positive keeps an orphan until a pass with another salt. A
 * record that is added after version V has a first version of at least V, and the ledger is in that
 * order, so each update reads only new records.
 */
public final class LedgerKeys {
  private static final int PAGE_SIZE = 10_000;

  /** Above this, the filter takes 10 bits per key instead of 43. */
  private static final long MAX_PRECISE_KEY_COUNT = 10_000_000;

  private final MaintenanceContext context;
  private final BloomFilter<String> filter;
  private long nextVersion;

  public LedgerKeys(MaintenanceContext context) {
    this.context = context;
    long objectCount =
        context.openLedger(context.heads().readFromCatalog()).getSummary().objectCount();
    long salt = context.scheduler().getRandom().nextLong();
    this.filter =
        BloomFilter.create(
            (key, sink) -> sink.putLong(salt).putUnencodedChars(key),
            objectCount + objectCount / 4 + PAGE_SIZE,
            objectCount <= MAX_PRECISE_KEY_COUNT ? 1e-9 : 0.01);
  }

  /** Adds the keys of the latest ledger, and returns its pointer. After an error, it continues. */
  public RootPointer updateKeys() {
    RootPointer pointer = context.heads().readFromCatalog();
    // The lease keeps this head's packs for the whole walk. The walk bypasses the cache, which it
    // would flush.
    try (SnapshotLease _ = context.snapshots().openConfirmed(pointer)) {
      ObjectLedger ledger =
          new ObjectLedger(
              new NodeFetcher(context.createRangeReader()),
              Head.read(context.nodes(), pointer).ledger());
      for (var page = ledger.listSince(nextVersion, PAGE_SIZE);
          !page.isEmpty();
          page = ledger.listAfter(page.getLast(), PAGE_SIZE)) {
        page.forEach(object -> filter.put(object.objectKey()));
        nextVersion = page.getLast().firstVersion();
      }
    }
    return pointer;
  }

  public boolean mayContain(String objectKey) {
    return filter.mightContain(objectKey);
  }
}
