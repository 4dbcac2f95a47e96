package dev.lockstep.scan.column;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PackedCodesTest {
  @ParameterizedTest
  @CsvSource({
    "0, 7",
    "-40000, 701",
    "1099511627776, 1000003",
    "-4611686018427387904, 1000000000039"
  })
  void excludesMostAbsentValuesOfUnsortedRowsAndNoPresentOne(long firstValue, long step) {
    Random random = new Random(1);
    long[] values = random.longs(4_000, 0, 30).map(index -> firstValue + index * step).toArray();
    BitSet nulls = new BitSet();
    nulls.set(100, 110);
    PackedCodes codes = new PackedCodes(values.clone(), nulls);

    assertThat(LongStream.of(values).distinct()).allMatch(value -> mayMatch(codes, value, value));
    assertThat(LongStream.of(values).distinct())
        .allMatch(value -> mayMatch(codes, value - 1, value));
    assertThat(
            LongStream.of(values).distinct().filter(value -> mayMatch(codes, value + 1, value + 1)))
        .hasSizeLessThan(5);
  }

  private static boolean mayMatch(PackedCodes codes, long min, long max) {
    return codes.mayMatch(CodeRanges.ofMatchingCodes(min, max, _ -> true));
  }
}
