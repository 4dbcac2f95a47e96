package dev.lockstep.executor.rows;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class KeyTableTest {
  private static final long[] BASES = {0, -20, Long.MIN_VALUE, Long.MAX_VALUE - 30, 1L << 32};

  @Test
  void numbersKeysLikeAMap() {
    for (int seed = 0; seed < 60; seed++) {
      Random random = new Random(seed);
      long[] bases = random.ints(1 + seed % 3, 0, BASES.length).mapToLong(i -> BASES[i]).toArray();
      KeyTable table = new KeyTable(_ -> {});

      Map<List<Object>, Integer> expectedIds = new HashMap<>();
      for (int round = 0; round < 30; round++) {
        // The range grows in steps, so dense indexes are built, used and outgrown.
        Batch inserted = createBatch(random, bases, 3 + round / 10, round > 24);
        int[] ids = table.insertKeys(inserted);
        for (int row = 0; row < inserted.rowCount(); row++) {
          expectedIds.putIfAbsent(getKey(inserted, row), ids[row]);
        }
        checkIds(inserted, ids, expectedIds);
        checkIds(table.getKeys(), IntStream.range(0, table.getSize()).toArray(), expectedIds);
        assertThat(table.getSize()).isEqualTo(expectedIds.size());

        KeyIds.Lookup lookup = table.createLookup();
        for (int extent : new int[] {2, 7, 7}) {
          Batch probed = createBatch(random, bases, extent, true);
          checkIds(probed, lookup.findKeys(probed), expectedIds);
        }
      }
    }
  }

  private static void checkIds(Batch batch, int[] ids, Map<List<Object>, Integer> expectedIds) {
    assertThat(Arrays.copyOf(ids, batch.rowCount()))
        .isEqualTo(
            IntStream.range(0, batch.rowCount())
                .map(row -> expectedIds.getOrDefault(getKey(batch, row), KeyTable.ABSENT))
                .toArray());
  }

  private static List<Object> getKey(Batch batch, int row) {
    return batch.vectors().stream().map(vector -> vector.getValue(row)).toList();
  }

  private static Batch createBatch(Random random, long[] bases, int extent, boolean hasOutliers) {
    int rowCount = 1 + random.nextInt(1_500);
    List<Vector> vectors = new ArrayList<>();
    for (long base : bases) {
      Vector vector = new Vector(Layout.LONGS);
      random.longs(rowCount, 0, extent).forEach(offset -> vector.appendValue(base + offset));
      List<Object> outliers =
          Arrays.asList(
              null,
              base - 1,
              base + (1L << 32),
              base + Long.MIN_VALUE,
              BigInteger.valueOf(base).add(BigInteger.ONE.shiftLeft(64)));
      if (hasOutliers && random.nextBoolean()) {
        vector.setValue(random.nextInt(rowCount), outliers.get(random.nextInt(outliers.size())));
      }
      vectors.add(vector);
    }
    return new Batch(vectors, rowCount);
  }
}
