package dev.lockstep.format.ledger;

import com.google.protobuf.ByteString;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.format.table.LazyEntry;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A change of one object's reference count.
 *
 * @param key the object's key in the ledger
 */
public record ReferenceChange(ByteString key, long firstVersion, String objectKey, int delta) {
  private record ObjectName(long firstVersion, String objectKey) {}

  /** Sums the changes of each object. Not thread-safe. */
  public static final class Counter {
    private final Map<ObjectName, int[]> deltas = new LinkedHashMap<>();

    public void addReference(String objectKey, long firstVersion, int delta) {
      if (!FileLocation.isImported(objectKey)) {
        deltas.computeIfAbsent(new ObjectName(firstVersion, objectKey), _ -> new int[1])[0] +=
            delta;
      }
    }

    public void addEntry(LazyEntry entry, int delta) {
      entry.visitObjects((objectKey, firstVersion) -> addReference(objectKey, firstVersion, delta));
    }

    public void addEntries(List<FileEntry> entries, int delta) {
      entries.forEach(entry -> addEntry(LazyEntry.of(entry), delta));
    }

    public List<ReferenceChange> listChanges() {
      List<ReferenceChange> changes = new ArrayList<>();
      deltas.forEach(
          (name, sum) ->
              changes.add(
                  new ReferenceChange(
                      ObjectLedger.toKey(name.firstVersion, name.objectKey),
                      name.firstVersion,
                      name.objectKey,
                      sum[0])));
      return changes;
    }
  }

  /** Returns the changes that add {@code delta} references for each of {@code entries}. */
  public static List<ReferenceChange> listForEntries(List<FileEntry> entries, int delta) {
    Counter counter = new Counter();
    counter.addEntries(entries, delta);
    return counter.listChanges();
  }
}
