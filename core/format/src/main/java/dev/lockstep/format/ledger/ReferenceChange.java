package dev.lockstep.format.ledger;

import com.google.protobuf.ByteString;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.FileReference;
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

  /** Returns the changes that add {@code delta} references for each of {@code entries}. */
  public static List<ReferenceChange> listForEntries(List<FileEntry> entries, int delta) {
    Map<ObjectName, Integer> deltas = new LinkedHashMap<>();
    for (FileEntry entry : entries) {
      for (FileReference file : entry.listFiles()) {
        if (!file.location().isImported()) {
          deltas.merge(
              new ObjectName(file.objectVersion(), file.location().objectKey()),
              delta,
              Integer::sum);
        }
      }
    }
    List<ReferenceChange> changes = new ArrayList<>();
    deltas.forEach(
        (name, sum) ->
            changes.add(
                new ReferenceChange(
                    ObjectLedger.toKey(name.firstVersion, name.objectKey),
                    name.firstVersion,
                    name.objectKey,
                    sum)));
    return changes;
  }
}
