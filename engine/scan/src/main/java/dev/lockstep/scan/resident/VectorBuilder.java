package dev.lockstep.scan.resident;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.scan.column.DoubleColumn;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Copies one column of successive runs to a reused vector on the heap. Not thread-safe. */
final class VectorBuilder {
  // Beyond these limits, the next batch starts a new dictionary.
  private static final int MAX_ENTRY_COUNT = 1 << 14;
  private static final int MAX_ENTRY_BYTES = 1 << 20;

  private static final int UNKNOWN = -1;

  private final int column;
  private final CodeKind kind;
  private final TypeKind type;
  private final Vector vector;

  // The codes of the pool are the indexes of the dictionary's values, after the NULL if it has one.
  private @Nullable BytePool entries;
  private Vector dictionary = new Vector(Layout.OBJECTS);
  private int nullIndex = Integer.MAX_VALUE;

  private int[] indexes = {};
  private int[] translation = {};
  private int size;

  VectorBuilder(RowLayout layout, Column tableColumn) {
    this.column = layout.findColumn(tableColumn.id());
    this.kind = layout.getKind(column);
    this.type = tableColumn.type().kind();
    this.vector = new Vector(Layout.of(type));
  }

  private boolean usesDictionary() {
    return Layout.of(type) == Layout.OBJECTS;
  }

  void startBatch(int capacity) {
    size = 0;
    if (!usesDictionary()) {
      vector.reset(Layout.of(type), 0);
      vector.ensureCapacity(capacity);
      return;
    }
    indexes = indexes.length < capacity ? new int[capacity] : indexes;
    if (entries == null
        || entries.getSize() > MAX_ENTRY_COUNT
        || entries.getByteCount() > MAX_ENTRY_BYTES) {
      entries = new BytePool();
      dictionary = new Vector(Layout.OBJECTS);
      nullIndex = Integer.MAX_VALUE;
    }
  }

  /** Appends the first {@code count} of {@code rows}, or all rows of the run if that is null. */
  void appendRows(RunSelector selector, long run, int @Nullable [] rows, int count) {
    if (usesDictionary()) {
      appendIndexes(selector.unpackColumn(column), run, rows, count);
    } else {
      vector.resize(size + count);
      appendValues(selector, run, rows, count);
      for (int i = 0, end = Runs.hasNulls(run, column) ? count : 0; i < end; i++) {
        if (isNull(run, getRow(rows, i))) {
          vector.setNull(size + i);
        }
      }
    }
    size += count;
  }

  private static int getRow(int @Nullable [] rows, int index) {
    return rows == null ? index : rows[index];
  }

  private boolean isNull(long run, int row) {
    return (Runs.getNullMask(run, column, row / Long.SIZE) >>> row & 1) != 0;
  }

  private void appendValues(RunSelector selector, long run, int @Nullable [] rows, int count) {
    if (kind == CodeKind.INTEGER && rows == null) {
      selector.unpackColumn(column, vector.getLongs(), size);
      return;
    }
    long[] codes = selector.unpackColumn(column);
    switch (kind) {
      case INTEGER -> {
        long[] target = vector.getLongs();
        for (int i = 0; i < count; i++) {
          target[size + i] = codes[getRow(rows, i)];
        }
      }
      case FLOATING_POINT -> {
        double[] target = vector.getDoubles();
        for (int i = 0; i < count; i++) {
          target[size + i] = DoubleColumn.decode(codes[getRow(rows, i)]);
        }
      }
      case BYTES -> {
        for (int i = 0; i < count; i++) {
          if (!isNull(run, getRow(rows, i))) {
            byte[] entry = Runs.copyEntry(run, column, (int) codes[getRow(rows, i)]);
            vector.setValue(size + i, Vector.narrowInteger(Value.ofBytes(entry).toUnscaled()));
          }
        }
      }
    }
  }

  private void appendIndexes(long[] codes, long run, int @Nullable [] rows, int count) {
    int entryCount = (int) Math.max(0, Runs.getMaxCode(run, column) + 1);
    translation = translation.length < entryCount ? new int[2 * entryCount] : translation;
    Arrays.fill(translation, 0, entryCount, UNKNOWN);
    boolean hasNulls = Runs.hasNulls(run, column);
    for (int i = 0; i < count; i++) {
      int row = getRow(rows, i);
      if (hasNulls && isNull(run, row)) {
        indexes[size + i] = findNullIndex();
      } else {
        int code = (int) codes[row];
        if (translation[code] == UNKNOWN) {
          translation[code] = findIndex(run, code);
        }
        indexes[size + i] = translation[code];
      }
    }
  }

  private int findNullIndex() {
    if (nullIndex == Integer.MAX_VALUE) {
      nullIndex = dictionary.getSize();
      dictionary.appendValue(null);
    }
    return nullIndex;
  }

  private int findIndex(long run, int runCode) {
    BytePool pool = requireNonNull(entries);
    int code = pool.addEntry(Runs.getEntries(run, column), runCode);
    int index = code < nullIndex ? code : code + 1;
    if (index == dictionary.getSize()) {
      dictionary.appendValue(
          decodeEntry(pool.getBytes(), pool.getOffset(code), pool.getLength(code)));
    }
    return index;
  }

  private Object decodeEntry(byte[] bytes, int offset, int length) {
    if (type == TypeKind.UUID) {
      ByteBuffer words = ByteBuffer.wrap(bytes, offset, length);
      return new UUID(words.getLong(), words.getLong());
    }
    return type == TypeKind.BLOB || type == TypeKind.LIST
        ? ByteString.copyFrom(bytes, offset, length)
        : new String(bytes, offset, length, UTF_8);
  }

  Vector finishBatch() {
    if (usesDictionary()) {
      vector.setCodes(dictionary, indexes, size);
    }
    return vector;
  }
}
