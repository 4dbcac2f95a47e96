package dev.lockstep.commit.warehouse;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.format.edit.HeadEditor;
import dev.lockstep.format.edit.SealedPack;
import dev.lockstep.format.pack.NodeFetcher;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.storage.ObjectStore;
import java.time.Instant;
import java.util.UUID;

/** Makes a new warehouse of the copied objects of another one. */
public final class WarehouseFork {
  private WarehouseFork() {}

  /**
   * Gives {@code store} a warehouse id, and a pack in which {@code version} follows {@code base}. A
   * repeated call uses a higher epoch, which makes the earlier pack an orphan.
   */
  public static RootPointer storeFirstPack(
      ObjectStore store, RootPointer base, long version, Instant now) {
    long epoch =
        new StoredPacks(store).listCandidates().getFirst().epoch() + CatalogRestore.EPOCH_GAP;
    HeadEditor editor = HeadEditor.open(new NodeFetcher(store::getRange), base, epoch);
    editor.skipVersionsBefore(version);
    CatalogRestore.applyEmptyCommit(editor, "restore the backup of version " + base.version(), now);
    editor.setPublishedVersion(version);
    SealedPack pack = editor.seal();
    pack.encodeObjects().forEach(store::putIfAbsent);
    if (Warehouse.readMarker(store).isEmpty()) {
      store.putIfAbsent(Warehouse.MARKER_KEY, UUID.randomUUID().toString().getBytes(UTF_8));
    }
    return pack.getPointer();
  }
}
