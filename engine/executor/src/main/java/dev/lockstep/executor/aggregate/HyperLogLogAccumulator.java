package dev.lockstep.executor.aggregate;

import dev.lockstep.executor.expression.ValueType;
import dev.lockstep.executor.expression.ValueType.Kind;
import dev.lockstep.executor.rows.MemoryAccount;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/**
 * {@code approx_count_distinct}. It has DuckDB's hash functions, register count and estimator
 * (Ertl, 2017), so both executors return the same estimate.
 */
final class HyperLogLogAccumulator implements Accumulator {
  private static final int INDEX_BITS = 10;
  private static final int REGISTER_COUNT = 1 << INDEX_BITS;
  private static final int VALUE_BITS = Long.SIZE - INDEX_BITS;
  private static final long MULTIPLIER = 0xD6E8FEB86659FD93L;

  /** Types of at most 32 bits are hashed as unsigned 32-bit integers. */
  private final long valueMask;

  private final MemoryAccount memory;
  private final List<byte[]> registersByGroup = new ArrayList<>();

  HyperLogLogAccumulator(ValueType type, MemoryAccount memory) {
    this.valueMask = type.kind() == Kind.BIGINT || type.isTimestamp() ? -1 : 0xFFFFFFFFL;
    this.memory = memory;
  }

  static boolean supportsType(ValueType type) {
    return type.isTemporal()
        || Set.of(Kind.SMALLINT, Kind.INTEGER, Kind.BIGINT, Kind.VARCHAR, Kind.UUID)
            .contains(type.kind());
  }

  @Override
  public void ensureGroups(int groupCount) {
    while (registersByGroup.size() < groupCount) {
      memory.reserveBytes(REGISTER_COUNT);
      registersByGroup.add(new byte[REGISTER_COUNT]);
    }
  }

  @Override
  public void addRows(List<Vector> inputs, int[] groups, int start, int end) {
    Vector input = inputs.getFirst();
    for (int i = start; i < end; i++) {
      if (!input.isNull(i)) {
        long hash =
            input.getLayout() == Layout.LONGS
                ? hashLong(input.getLongs()[i] & valueMask)
                : hashObject(input.getObjects()[i]);
        raiseRegister(
            groups[i],
            (int) hash & (REGISTER_COUNT - 1),
            Math.min(VALUE_BITS, Long.numberOfTrailingZeros(hash >>> INDEX_BITS)) + 1);
      }
    }
  }

  private void raiseRegister(int group, int index, int rank) {
    byte[] registers = registersByGroup.get(group);
    registers[index] = (byte) Math.max(registers[index], rank);
  }

  private static long hashLong(long value) {
    long hash = (value ^ (value >>> 32)) * MULTIPLIER;
    hash = (hash ^ (hash >>> 32)) * MULTIPLIER;
    return hash ^ (hash >>> 32);
  }

  private static long hashObject(Object value) {
    if (value instanceof UUID uuid) {
      return hashLong(uuid.getLeastSignificantBits())
          ^ hashLong(uuid.getMostSignificantBits() ^ Long.MIN_VALUE);
    }
    byte[] bytes = ((String) value).getBytes(StandardCharsets.UTF_8);
    long hash = 0xE17A1465L ^ (bytes.length * 0xC6A4A7935BD1E995L);
    for (int i = 0; i < bytes.length; i++) {
      hash ^= Byte.toUnsignedLong(bytes[i]) << (i % Long.BYTES * Byte.SIZE);
      if (i % Long.BYTES == Long.BYTES - 1 || i == bytes.length - 1) {
        hash *= MULTIPLIER;
      }
    }
    return hashLong(hash);
  }

  @Override
  public void addGroups(Accumulator other, int[] sources, int[] targets, int groupCount) {
    for (int index = 0; index < groupCount; index++) {
      int group = sources[index];
      byte[] registers = ((HyperLogLogAccumulator) other).registersByGroup.get(group);
      for (int i = 0; i < REGISTER_COUNT; i++) {
        raiseRegister(targets[index], i, registers[i]);
      }
    }
  }

  @Override
  public Object getResult(int group) {
    int[] histogram = new int[VALUE_BITS + 2];
    for (byte rank : registersByGroup.get(group)) {
      histogram[rank]++;
    }
    // The estimator's term for saturated registers is below 2^-50, and is left out.
    double denominator = 0;
    for (int rank = VALUE_BITS; rank >= 1; rank--) {
      denominator = (denominator + histogram[rank]) / 2;
    }
    denominator += REGISTER_COUNT * computeSigma((double) histogram[0] / REGISTER_COUNT);
    return Math.round(REGISTER_COUNT / (2 * Math.log(2)) * REGISTER_COUNT / denominator);
  }

  /** The correction for empty registers. It is infinite if all are empty. */
  private static double computeSigma(double emptyFraction) {
    double sum = emptyFraction;
    double power = emptyFraction;
    double previous = -1;
    for (double weight = 1; sum != previous; weight *= 2) {
      previous = sum;
      power *= power;
      sum += power * weight;
    }
    return sum;
  }
}
