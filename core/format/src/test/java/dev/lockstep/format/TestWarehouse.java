package dev.lockstep.format;

import com.google.common.primitives.Longs;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.format.edit.HeadEditor;
import dev.lockstep.format.edit.SealedPack;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.KeyHashes;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileLocation;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** A warehouse in a map, edited directly through {@link HeadEditor}. */
public final class TestWarehouse {
  public static final TableSchema KEYED_SCHEMA =
      TableSchema.create(
          List.of(
              new Column(1, "id", ColumnType.of(TypeKind.BIGINT), false),
              new Column(2, "amount", ColumnType.of(TypeKind.BIGINT), true)),
          List.of(1),
          List.of());

  public final Map<String, byte[]> objects = new TreeMap<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private final NodeCache cache = new NodeCache(this::readRange, 256 << 20);
  private RootPointer pointer;
  private int readCount;

  public TestWarehouse() {
    publish(HeadEditor.createWarehouse(1, Instant.EPOCH));
  }

  private byte[] readRange(String key, long offset, int length) {
    readCount++;
    return Arrays.copyOfRange(objects.get(key), (int) offset, (int) offset + length);
  }

  public int getReadCount() {
    return readCount;
  }

  public RootPointer getPointer() {
    return pointer;
  }

  /** Returns a reader with an empty cache, so that every node is decoded from its stored bytes. */
  public NodeCache createColdReader() {
    return new NodeCache(this::readRange, 256 << 20);
  }

  public Snapshot openColdSnapshot() {
    return Snapshot.open(createColdReader(), pointer);
  }

  public HeadEditor openEditor() {
    return HeadEditor.open(cache, pointer, 1);
  }

  public SealedPack publish(SealedPack pack) {
    objects.putAll(pack.encodeObjects());
    cache.add(pack.getNodes());
    pointer = pack.getPointer();
    return pack;
  }

  public SealedPack commit(Change... changes) {
    HeadEditor editor = openEditor();
    editor.apply(
        ChangeSet.fromBytes(ChangeSet.of(changes).toBytes()),
        "key",
        Instant.ofEpochSecond(pointer.version() + 1));
    return publish(editor.seal());
  }

  public TableTarget createTable(String dataset, String name) {
    if (Snapshot.open(cache, pointer).findDataset(dataset).isEmpty()) {
      commit(new Change.CreateDataset(dataset));
    }
    TableTarget target =
        new TableTarget(new TableName(dataset, name), random.nextLong(1, Long.MAX_VALUE), 1);
    commit(new Change.CreateTable(target.name(), target.tableId(), KEYED_SCHEMA));
    return target;
  }

  /**
   * Returns a write of one file, in a new pack, whose keys are {@code ids} and whose amounts are 0.
   */
  public Change.WriteRows createWrite(TableTarget target, long... ids) {
    Bounds bounds =
        new Bounds(
            Map.of(
                1,
                    ColumnBounds.of(
                        Value.ofLong(Longs.min(ids)), Value.ofLong(Longs.max(ids)), false),
                2, ColumnBounds.of(Value.ofLong(0), Value.ofLong(0), false)));
    FileLocation location =
        new FileLocation(StagingPrefix.generate(random).getDataPackKey(), 0, 100, 0, null);
    return new Change.WriteRows(
        target,
        List.of(
            new EntryContent.Rows(
                new DataFile(location, ids.length, 1, List.of(1, 2), List.of(), bounds))),
        KeyHashes.of(
                Arrays.stream(ids).mapToInt(id -> KeyHashes.hashKey(List.of(Value.ofLong(id)))))
            .orElseThrow());
  }
}
