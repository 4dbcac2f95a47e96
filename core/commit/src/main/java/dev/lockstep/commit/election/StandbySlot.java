package dev.lockstep.commit.election;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.protobuf.ByteString;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Catalog.Subscription;
import dev.lockstep.catalog.Entry;
import dev.lockstep.catalog.Operation;
import dev.lockstep.catalog.TransactionResult.Applied;
import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.commit.runtime.Scheduler;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One of a few ephemeral catalog entries whose holders watch the sequencer closely. The sequencer
 * usually holds one too. The slots are spread over the zones. Only {@link #isHeld} and {@link
 * #listHolders} are thread-safe.
 */
final class StandbySlot {
  private static final int SLOT_COUNT = 4;
  private static final String DIRECTORY = "/standbys";
  private static final char SEPARATOR = '@';
  private static final char ZONE_SEPARATOR = '/';
  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(30);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  private final Catalog catalog;
  private final ByteString holder;
  private final String zone;
  private final Scheduler scheduler;

  private final Subscription sessionWatch;
  private volatile Deadline nextRefresh;
  private volatile @Nullable Entry heldEntry;

  StandbySlot(Catalog catalog, NodeIdentity identity, String zone, Scheduler scheduler) {
    this.catalog = catalog;
    this.holder =
        ByteString.copyFromUtf8(
            (zone.isEmpty() ? "" : zone + ZONE_SEPARATOR)
                + identity.name()
                + SEPARATOR
                + identity.address());
    this.zone = zone;
    this.scheduler = scheduler;
    this.nextRefresh = Deadline.createAfter(scheduler, Duration.ZERO);
    this.sessionWatch =
        catalog.watchSession(() -> nextRefresh = Deadline.createAfter(scheduler, Duration.ZERO));
  }

  boolean isHeld() {
    return heldEntry != null;
  }

  List<NodeIdentity> listHolders() {
    return catalog.listEntriesStale(DIRECTORY).stream()
        .map(entry -> entry.value().toStringUtf8())
        .map(StandbySlot::parseHolder)
        .toList();
  }

  /** Confirms or takes a slot, once per {@link #REFRESH_INTERVAL} and for each new session. */
  void refreshSlot() {
    if (!nextRefresh.hasPassed()) {
      return;
    }
    List<Entry> entries = catalog.listEntriesStale(DIRECTORY);
    nextRefresh = Deadline.createAfter(scheduler, REFRESH_INTERVAL);
    Entry own =
        entries.stream().filter(entry -> entry.value().equals(holder)).findFirst().orElse(null);
    if (own != null) {
      // It may belong to an earlier session, with which it would expire. An update takes it over.
      heldEntry = tryWrite(new Operation.Update(own.path(), own.revision(), holder));
      if (heldEntry == null) {
        nextRefresh = Deadline.createAfter(scheduler, RETRY_INTERVAL);
      }
      return;
    }
    heldEntry = null;
    List<String> takenPaths = entries.stream().map(Entry::path).toList();
    List<String> freePaths =
        IntStream.range(0, SLOT_COUNT)
            .mapToObj(index -> DIRECTORY + "/" + index)
            .filter(path -> !takenPaths.contains(path))
            .toList();
    for (String path : freePaths) {
      if (heldEntry == null) {
        heldEntry = tryWrite(new Operation.CreateEphemeral(path, holder));
      }
    }
    if (freePaths.isEmpty()) {
      takeSlotOfLargerZone(entries);
    }
  }

  /** Evens out the slots per zone. The previous holder notices the loss at its next refresh. */
  private void takeSlotOfLargerZone(List<Entry> entries) {
    ListMultimap<String, Entry> entriesByZone = Multimaps.index(entries, StandbySlot::parseZone);
    Multimaps.asMap(entriesByZone).values().stream()
        .max(Comparator.comparingInt(List::size))
        .filter(largest -> largest.size() > entriesByZone.get(zone).size() + 1)
        .map(List::getLast)
        .ifPresent(
            entry ->
                heldEntry = tryWrite(new Operation.Update(entry.path(), entry.revision(), holder)));
  }

  private static String parseZone(Entry entry) {
    String value = entry.value().toStringUtf8();
    return value.substring(0, Math.max(0, value.indexOf(ZONE_SEPARATOR)));
  }

  private @Nullable Entry tryWrite(Operation write) {
    return catalog.transact(write) instanceof Applied applied
        ? new Entry(write.path(), holder, applied.getRevision(write.path()))
        : null;
  }

  void releaseSlot() {
    sessionWatch.close();
    if (heldEntry != null) {
      catalog.transact(new Operation.Delete(heldEntry.path(), heldEntry.revision()));
      heldEntry = null;
    }
  }

  private static NodeIdentity parseHolder(String value) {
    int index = value.lastIndexOf(SEPARATOR);
    return new NodeIdentity(
        value.substring(value.indexOf(ZONE_SEPARATOR) + 1, index), value.substring(index + 1));
  }
}
