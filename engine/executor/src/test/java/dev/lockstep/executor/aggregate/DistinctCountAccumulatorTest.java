package dev.lockstep.executor.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class DistinctCountAccumulatorTest {
  @Test
  void countsLikeABitSetAtEverySizeAndAfterMerges() {
    Random random = new Random(1);
    int[] ranges = {1, 50, 9_000, 700_000};
    for (int firstRange : ranges) {
      for (int secondRange : ranges) {
        BitSet expected = new BitSet();
        Accumulator first = createAccumulator(random, firstRange, expected);
        assertThat(first.getResult(0)).isEqualTo((long) expected.cardinality());

        first.addGroups(
            createAccumulator(random, secondRange, expected), new int[1], new int[1], 1);
        assertThat(first.getResult(0)).isEqualTo((long) expected.cardinality());
      }
    }
  }

  private static Accumulator createAccumulator(Random random, int range, BitSet added) {
    Vector values = new Vector(Layout.LONGS);
    random
        .ints(3L * range, 0, range)
        .forEach(
            value -> {
              added.set(value);
              values.appendValue(-((long) value << 40));
            });
    Accumulator accumulator = new DistinctCountAccumulator(_ -> {});
    accumulator.ensureGroups(1);
    accumulator.addRows(List.of(values), new int[values.getSize()], 0, values.getSize());
    return accumulator;
  }
}
