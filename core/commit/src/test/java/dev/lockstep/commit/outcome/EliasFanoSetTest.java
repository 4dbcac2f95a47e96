package dev.lockstep.commit.outcome;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EliasFanoSetTest {
  private static final long LIMIT = 1L << EliasFanoSet.VALUE_BITS;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 63, 64, 181, 182, 1000, 65_700})
  void readsLikeASortedArrayAfterSerialization(int count) {
    Random random = new Random(count);
    // The narrow ranges give duplicates, the extreme values, and long runs of ones and of zeros.
    assertReadsValues(random.longs(count, 0, LIMIT).sorted().toArray());
    assertReadsValues(random.longs(count, 0, 50).sorted().toArray());
    assertReadsValues(random.longs(count, LIMIT - 50, LIMIT).sorted().toArray());
  }

  private static void assertReadsValues(long[] sorted) {
    EliasFanoSet set = EliasFanoSet.fromBytes(EliasFanoSet.create(Arrays.stream(sorted)).toBytes());
    assertThat(
            LongStream.generate(set.openCursor(0)::readNext)
                .takeWhile(value -> value < LIMIT)
                .toArray())
        .isEqualTo(sorted);
    long previous = -1;
    for (long value : Arrays.stream(sorted).distinct().toArray()) {
      assertThat(set.openCursor(previous + 1).readNext()).isEqualTo(value);
      assertThat(set.openCursor(value).readNext()).isEqualTo(value);
      previous = value;
    }
    assertThat(set.openCursor(LIMIT - 1).readNext())
        .isEqualTo(previous == LIMIT - 1 ? previous : Long.MAX_VALUE);
  }
}
