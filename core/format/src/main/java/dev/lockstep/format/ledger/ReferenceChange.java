package dev.lockstep.format.ledger;

import com.google.protobuf.ByteString;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.PartialAggregate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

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
      visitObjects(entry, name -> deltas.merge(name, delta, Integer::sum));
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

  private static void visitObjects(FileEntry entry, Consumer<ObjectName> visitor) {
    DataFile file = entry.content().findFile().orElse(null);
    if (file == null) {
      return;
    }
    if (!file.location().isImported()) {
      visitor.accept(new ObjectName(entry.objectVersion(), file.location().objectKey()));
    }
    for (PartialAggregate partial : file.partials()) {
      if (partial.file() != null) {
        visitor.accept(
            new ObjectName(partial.objectVersion(), partial.file().location().objectKey()));
      }
    }
  }
}
