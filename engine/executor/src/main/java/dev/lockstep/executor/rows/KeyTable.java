package dev.lockstep.executor.rows;

import dev.lockstep.executor.expression.Ordering;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Numbers distinct keys from 0. NULL equals NULL, NaN equals NaN, and -0.0 equals 0.0.
 *
 * <p>A batch is hashed one column at a time, matched by its 64-bit hashes alone, and then verified
 * one column at a time. Only the rows that fail verification compare whole keys. A {@link
 * DenseIndex} spares most rows of large batches all that.
 */
public final class KeyTable implements KeyIds {
  private static final VarHandle SLOT = MethodHandles.arrayElementVarHandle(int[].class);

  private static final long NULL_CODE = 0x5851F42D4C957F2DL;

  /** A table that fits in the L2 cache is kept sparse, so that its probes are predictable. */
  private static final int MAX_SPARSE_SLOT_COUNT = 1 << 16;

  private static final int MIN_DENSE_ROW_COUNT = 128;
  private static final int MIN_RUN_ROW_COUNT = Batch.TARGET_ROW_COUNT;

  private final RowBuffer keys;
  private final HashLookup insertion = new HashLookup(/* inserts= */ true);

  /** Open addressing with linear probing. Each slot holds an id plus one, or 0. */
  private int[] slots = new int[64];

  private long[] hashesById = new long[16];
  private int size;
  private int[] insertedRows = {};

  public KeyTable(MemoryAccount memory) {
    this.keys = new RowBuffer(memory);
  }

  @Override
  public int getSize() {
    return size;
  }

  @Override
  public Batch getKeys() {
    return keys.getRows();
  }

  /** Adds the absent keys, and returns the id of each row, valid until the next call. */
  public int[] insertKeys(Batch batch) {
    return insertion.findKeys(batch);
  }

  private int[] insertByHashes(Batch batch) {
    int[] ids = insertion.matchHashes(batch);
    if (insertion.hasAbsentRows) {
      int firstNewId = size;
      insertedRows = Capacity.ensureLength(insertedRows, batch.rowCount());
      for (int i = 0; i < batch.rowCount(); i++) {
        if (ids[i] == ABSENT) {
          ids[i] = findHash(insertion.hashes[i]);
          if (ids[i] == ABSENT) {
            insertedRows[size - firstNewId] = i;
            ids[i] = addHash(insertion.hashes[i]);
          }
        }
      }
      keys.appendSelected(batch.vectors(), insertedRows, size - firstNewId);
    }
    if (!verifyIds(batch, ids, /* adoptsInstances= */ true)) {
      for (int i = 0; i < batch.rowCount(); i++) {
        ids[i] = findKey(insertion.hashes[i], batch, i);
        if (ids[i] == ABSENT) {
          ids[i] = addHash(insertion.hashes[i]);
          keys.appendRange(batch.vectors(), i, 1);
        }
      }
    }
    return ids;
  }

  /** Returns the partition of each row, which is the same for equal keys. */
  public static int[] partitionKeys(Batch batch, int partitionCount) {
    long[] hashes = computeHashes(batch);
    int[] partitions = new int[hashes.length];
    for (int row = 0; row < hashes.length; row++) {
      // Mixing again keeps the partition independent of the slot.
      partitions[row] =
          (int) (((mixBits(hashes[row]) >>> Integer.SIZE) * partitionCount) >>> Integer.SIZE);
    }
    return partitions;
  }

  private static long[] computeHashes(Batch batch) {
    long[] hashes = new long[batch.rowCount()];
    batch.vectors().forEach(vector -> addToHashes(vector, hashes, hashes.length));
    return hashes;
  }

  /**
   * Fills an empty table so that each row's index is its id. If two rows have the same hash, it
   * returns false and leaves the table empty.
   *
   * @param taskRunner runs a task for each index below a count, on any threads
   */
  public boolean tryInsertDistinctKeys(Batch batch, BiConsumer<Integer, IntConsumer> taskRunner) {
    long[] hashes = computeHashes(batch);
    int[] newSlots = new int[4 * Integer.highestOneBit(hashes.length)];
    AtomicBoolean hasDuplicate = new AtomicBoolean();
    taskRunner.accept(
        Math.ceilDiv(hashes.length, Batch.TARGET_ROW_COUNT),
        task -> {
          int end = Math.min(hashes.length, (task + 1) * Batch.TARGET_ROW_COUNT);
          for (int row = task * Batch.TARGET_ROW_COUNT; row < end && !hasDuplicate.get(); row++) {
            if (!tryClaimSlot(newSlots, hashes, row)) {
              hasDuplicate.set(true);
            }
          }
        });
    if (hasDuplicate.get()) {
      return false;
    }
    keys.appendBatch(batch);
    slots = newSlots;
    hashesById = hashes;
    size = hashes.length;
    return true;
  }

  private static boolean tryClaimSlot(int[] slots, long[] hashes, int row) {
    for (int slot = getFirstSlot(hashes[row], slots.length);
        ;
        slot = (slot + 1) & (slots.length - 1)) {
      int previous = (int) SLOT.compareAndExchange(slots, slot, 0, row + 1);
      if (previous == 0 || hashes[previous - 1] == hashes[row]) {
        return previous == 0;
      }
    }
  }

  @Override
  public Lookup createLookup() {
    return new HashLookup(/* inserts= */ false);
  }

  private final class HashLookup implements Lookup {
    private long[] hashes = {};
    private int[] ids = {};
    private boolean hasAbsentRows;

    private @Nullable DenseIndex denseIndex;
    private @Nullable KeyRuns runs;
    private long hashedRowCount;
    private final boolean inserts;

    private HashLookup(boolean inserts) {
      this.inserts = inserts;
    }

    @Override
    public int[] findKeys(Batch batch) {
      if (batch.rowCount() >= MIN_DENSE_ROW_COUNT && !batch.vectors().isEmpty()) {
        denseIndex = denseIndex == null ? new DenseIndex(this::findByHashes) : denseIndex;
        int[] cachedIds = denseIndex.findIds(batch);
        if (cachedIds != null) {
          return cachedIds;
        }
      }
      // A short statement is spared the buffers.
      hashedRowCount += batch.rowCount();
      if (hashedRowCount > MIN_RUN_ROW_COUNT && !batch.vectors().isEmpty()) {
        runs = runs == null ? new KeyRuns(this::findByHashes) : runs;
        int[] runIds = runs.findIds(batch);
        if (runIds != null) {
          return runIds;
        }
      }
      return findByHashes(batch);
    }

    private int[] findByHashes(Batch batch) {
      if (inserts) {
        return insertByHashes(batch);
      }
      if (!verifyIds(batch, matchHashes(batch), /* adoptsInstances= */ false)) {
        for (int i = 0; i < batch.rowCount(); i++) {
          ids[i] = findKey(hashes[i], batch, i);
        }
      }
      return ids;
    }

    private int[] matchHashes(Batch batch) {
      int rowCount = batch.rowCount();
      ids = Capacity.ensureLength(ids, rowCount);
      if (batch.vectors().isEmpty()) {
        Arrays.fill(ids, 0, rowCount, size - 1);
        hasAbsentRows = size == 0;
        hashes = Capacity.ensureLength(hashes, hasAbsentRows ? rowCount : 0);
        return ids;
      }
      hashes = Capacity.ensureLength(hashes, rowCount);
      Arrays.fill(hashes, 0, rowCount, 0);
      for (Vector vector : batch.vectors()) {
        addToHashes(vector, hashes, rowCount);
      }
      int signs = 0;
      for (int i = 0; i < rowCount; i++) {
        int id = findHash(hashes[i]);
        ids[i] = id;
        signs |= id;
      }
      hasAbsentRows = signs < 0;
      return ids;
    }
  }

  private static void addToHashes(Vector vector, long[] hashes, int rowCount) {
    switch (vector.getLayout()) {
      case LONGS -> {
        long[] values = vector.getLongs();
        if (vector.mayHaveNulls()) {
          for (int i = 0; i < rowCount; i++) {
            hashes[i] = mixBits(hashes[i] + (vector.isNull(i) ? NULL_CODE : values[i]));
          }
        } else {
          for (int i = 0; i < rowCount; i++) {
            hashes[i] = mixBits(hashes[i] + values[i]);
          }
        }
      }
      case DOUBLES -> {
        double[] values = vector.getDoubles();
        for (int i = 0; i < rowCount; i++) {
          hashes[i] =
              mixBits(
                  hashes[i]
                      + (vector.isNull(i) ? NULL_CODE : Double.doubleToLongBits(values[i] + 0.0)));
        }
      }
      case OBJECTS -> {
        Object[] values = vector.getObjects();
        for (int i = 0; i < rowCount; i++) {
          hashes[i] = mixBits(hashes[i] + (vector.isNull(i) ? NULL_CODE : getCode(values[i])));
        }
      }
    }
  }

  /** An integer has the same code in a vector of longs and in one of objects. */
  private static long getCode(Object value) {
    if (value instanceof String text) {
      return text.hashCode();
    }
    if (value instanceof UUID uuid) {
      return mixBits(uuid.getMostSignificantBits()) + uuid.getLeastSignificantBits();
    }
    return value instanceof BigInteger integer ? integer.longValue() : value.hashCode();
  }

  /** A bijection, so equal hashes of single longs prove equal keys. */
  public static long mixBits(long value) {
    long product = value * 0x9E3779B97F4A7C15L;
    return (product ^ (product >>> 32)) * 0xBF58476D1CE4E5B9L;
  }

  private static int getFirstSlot(long hash, int slotCount) {
    return (int) (hash >>> 34) & (slotCount - 1);
  }

  private int findHash(long hash) {
    int slot = getFirstSlot(hash, slots.length);
    int id = slots[slot] - 1;
    while (id != ABSENT && hashesById[id] != hash) {
      slot = (slot + 1) & (slots.length - 1);
      id = slots[slot] - 1;
    }
    return id;
  }

  private int findKey(long hash, Batch batch, int row) {
    for (int slot = getFirstSlot(hash, slots.length); ; slot = (slot + 1) & (slots.length - 1)) {
      int id = slots[slot] - 1;
      if (id == ABSENT || (hashesById[id] == hash && hasKey(id, batch, row))) {
        return id;
      }
    }
  }

  private boolean hasKey(int id, Batch batch, int row) {
    for (int i = 0; i < batch.vectors().size(); i++) {
      if (!areEqual(keys.getVectors().get(i), id, batch.getVector(i), row)) {
        return false;
      }
    }
    return true;
  }

  private static boolean areEqual(Vector stored, int id, Vector input, int row) {
    if (stored.isNull(id) || input.isNull(row)) {
      return stored.isNull(id) == input.isNull(row);
    }
    return Ordering.compare(stored, id, input, row) == 0;
  }

  private int addHash(long hash) {
    if (size * (slots.length < MAX_SPARSE_SLOT_COUNT ? 8L : 2L) >= slots.length) {
      slots = new int[slots.length * (slots.length < MAX_SPARSE_SLOT_COUNT ? 4 : 2)];
      for (int id = 0; id < size; id++) {
        assignSlot(id);
      }
    }
    hashesById = Capacity.ensureLength(hashesById, size + 1);
    hashesById[size] = hash;
    assignSlot(size);
    return size++;
  }

  private void assignSlot(int id) {
    int slot = getFirstSlot(hashesById[id], slots.length);
    while (slots[slot] != 0) {
      slot = (slot + 1) & (slots.length - 1);
    }
    slots[slot] = id + 1;
  }

  /** Returns whether each row that has an id has that id's key. */
  private boolean verifyIds(Batch batch, int[] ids, boolean adoptsInstances) {
    boolean isValid = true;
    for (int column = 0; size > 0 && column < batch.vectors().size(); column++) {
      Vector stored = keys.getVectors().get(column);
      Vector input = batch.getVector(column);
      if (stored.getLayout() == Layout.OBJECTS && input.getLayout() == Layout.OBJECTS) {
        isValid &= verifyObjects(stored, input, ids, batch.rowCount(), adoptsInstances);
      } else if (stored.getLayout() != Layout.LONGS
          || input.getLayout() != Layout.LONGS
          || stored.mayHaveNulls()
          || input.mayHaveNulls()) {
        for (int i = 0; i < batch.rowCount(); i++) {
          isValid &= ids[i] == ABSENT || areEqual(stored, ids[i], input, i);
        }
      } else if (batch.vectors().size() > 1) {
        isValid &= verifyLongs(stored.getLongs(), input.getLongs(), ids, batch.rowCount());
      }
    }
    return isValid;
  }

  private static boolean verifyLongs(long[] stored, long[] input, int[] ids, int rowCount) {
    long difference = 0;
    for (int i = 0; i < rowCount; i++) {
      int presenceMask = ~(ids[i] >> 31);
      difference |= (stored[ids[i] & presenceMask] ^ input[i]) & presenceMask;
    }
    return difference == 0;
  }

  /** The rows of a segment share their instances, so adopting one saves the later comparisons. */
  @SuppressWarnings("ReferenceEquality")
  private static boolean verifyObjects(
      Vector stored, Vector input, int[] ids, int rowCount, boolean adoptsInstances) {
    Object[] storedValues = stored.getObjects();
    Object[] values = input.getObjects();
    for (int i = 0; i < rowCount; i++) {
      int id = ids[i];
      if (id == ABSENT) {
        continue;
      }
      if (stored.isNull(id) != input.isNull(i)) {
        return false;
      }
      if (storedValues[id] != values[i] && !input.isNull(i)) {
        if (!values[i].equals(storedValues[id])) {
          return false;
        }
        if (adoptsInstances) {
          storedValues[id] = values[i];
        }
      }
    }
    return true;
  }
}
