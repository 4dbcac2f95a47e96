package dev.lockstep.maintenance.compaction;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.TypeKind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Divides a sample of keys into cells of a binary trie over all possible keys. Any two cells are
 * nested or disjoint, whichever samples they come from. The files of different partitions therefore
 * line up without stored boundaries, and the next tier merges one cell at a time.
 */
final class KeyCells {
  /**
   * The keys from {@code lower} to before {@code upper}. A null end is unbounded.
   *
   * @param keys the sampled ones, in order
   */
  record Cell(@Nullable Value lower, @Nullable Value upper, List<Value> keys) {}

  private KeyCells() {}

  static boolean supportsType(TypeKind kind) {
    return switch (kind) {
      case SMALLINT, INTEGER, BIGINT, VARCHAR, UUID -> true;
      case BOOLEAN,
          FLOAT,
          DOUBLE,
          DECIMAL,
          JSON,
          BLOB,
          DATE,
          TIMESTAMP,
          TIMESTAMPTZ,
          LIST,
          STRUCT,
          MAP ->
          false;
    };
  }

  /**
   * Returns, in order, the largest parts of {@code cell} with one distinct key or at most {@code
   * maxKeyCount} keys.
   */
  static List<Cell> divideCell(Cell cell, TypeKind kind, double maxKeyCount) {
    List<Cell> parts = new ArrayList<>();
    Deque<Cell> pending = new ArrayDeque<>(List.of(cell));
    while (!pending.isEmpty()) {
      Cell next = pending.pop();
      List<Value> keys = next.keys;
      if (keys.size() <= Math.max(1, maxKeyCount) || keys.getFirst().equals(keys.getLast())) {
        parts.add(next);
        continue;
      }
      Value boundary = findBoundary(kind, keys.getFirst(), keys.getLast());
      int index = Iterables.indexOf(keys, key -> key.compareTo(boundary) >= 0);
      pending.push(new Cell(boundary, next.upper, keys.subList(index, keys.size())));
      pending.push(new Cell(next.lower, boundary, keys.subList(0, index)));
    }
    return parts;
  }

  /**
   * Joins adjacent {@code cells} while they have at most {@code maxKeyCount} keys together. A large
   * key leaves ever smaller cells on both its sides, which would each become a file.
   */
  static List<Cell> joinSmallCells(List<Cell> cells, double maxKeyCount) {
    List<Cell> joined = new ArrayList<>();
    for (Cell cell : cells) {
      if (!joined.isEmpty() && joined.getLast().keys.size() + cell.keys.size() <= maxKeyCount) {
        Cell previous = joined.removeLast();
        joined.add(
            new Cell(
                previous.lower,
                cell.upper,
                Stream.concat(previous.keys.stream(), cell.keys.stream()).toList()));
      } else {
        joined.add(cell);
      }
    }
    return joined;
  }

  /** Returns the value above {@code low}, and at most {@code high}, with the shortest prefix. */
  static Value findBoundary(TypeKind kind, Value low, Value high) {
    if (kind == TypeKind.VARCHAR) {
      int[] prefix = findPrefix(listCodePoints(low), listCodePoints(high));
      return Value.ofString(new String(prefix, 0, prefix.length));
    }
    if (kind == TypeKind.UUID) {
      int[] prefix = findPrefix(listBytes(low), listBytes(high));
      return Value.ofBytes(Arrays.copyOf(Bytes.toArray(Ints.asList(prefix)), high.getLength()));
    }
    return Value.ofLong(
        low.toLong() < 0 && high.toLong() >= 0 ? 0 : clearLowBits(low.toLong(), high.toLong()));
  }

  /**
   * Returns the digits of {@code high} up to the first bit in which it differs from {@code low}.
   */
  private static int[] findPrefix(int[] low, int[] high) {
    int index = Arrays.mismatch(low, high);
    int[] prefix = Arrays.copyOf(high, index + 1);
    prefix[index] = index == low.length ? 0 : (int) clearLowBits(low[index], high[index]);
    return prefix;
  }

  private static long clearLowBits(long low, long high) {
    return high & -Long.highestOneBit(low ^ high);
  }

  private static int[] listCodePoints(Value value) {
    return value.bytes().toStringUtf8().codePoints().toArray();
  }

  private static int[] listBytes(Value value) {
    return Bytes.asList(value.bytes().toByteArray()).stream()
        .mapToInt(Byte::toUnsignedInt)
        .toArray();
  }
}
