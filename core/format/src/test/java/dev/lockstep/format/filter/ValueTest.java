package dev.lockstep.format.filter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ValueTest {
  @Property(tries = 2_000, seed = "1")
  void ordersIntegersOfAnyWidth(@ForAll BigInteger first, @ForAll long second) {
    BigInteger wide = first.shiftLeft((int) (second & 63));
    assertThat(Integer.signum(Value.ofUnscaled(wide).compareTo(Value.ofLong(second))))
        .isEqualTo(wide.compareTo(BigInteger.valueOf(second)));
    assertThat(Value.ofLong(second)).isEqualTo(Value.ofUnscaled(BigInteger.valueOf(second)));
    assertThat(Value.ofLong(second).toLong()).isEqualTo(second);
  }

  @Test
  void ordersDoublesAsSqlDoes() {
    assertThat(
            Stream.of(
                    Double.NEGATIVE_INFINITY,
                    -1.5,
                    -Double.MIN_VALUE,
                    0.0,
                    Double.MIN_VALUE,
                    2.0,
                    Double.POSITIVE_INFINITY,
                    Double.NaN)
                .map(Value::ofDouble))
        .isSorted()
        .doesNotHaveDuplicates();
    assertThat(Value.ofDouble(-0.0)).isEqualTo(Value.ofDouble(0.0));
    assertThat(Value.ofDouble(Double.longBitsToDouble(0xfff8000000000001L)))
        .isEqualTo(Value.ofDouble(Double.NaN));
  }

  @Test
  void keepsEncodingWhenColumnIsWidened() {
    assertThat(Value.of(ColumnType.of(TypeKind.SMALLINT), (short) -7))
        .isEqualTo(Value.of(ColumnType.of(TypeKind.BIGINT), -7L));
    assertThat(Value.of(ColumnType.of(TypeKind.FLOAT), 0.1f))
        .isEqualTo(Value.of(ColumnType.of(TypeKind.DOUBLE), (double) 0.1f));
    assertThat(Value.of(ColumnType.ofDecimal(5, 2), new BigDecimal("1.5")))
        .isEqualTo(Value.of(ColumnType.ofDecimal(30, 2), new BigDecimal("1.50")));
  }

  @Test
  void truncatedBoundsStillCoverTheirValue() {
    byte[] allOnes = new byte[100];
    Arrays.fill(allOnes, (byte) 0xff);
    for (Value value :
        List.of(
            Value.ofString("é".repeat(100)),
            Value.ofString("a" + "😀".repeat(30)),
            Value.ofBytes(allOnes))) {
      ColumnBounds bounds = ColumnBounds.of(value, value, false);
      assertThat(bounds.min().bytes().size()).isEqualTo(ColumnBounds.MAX_VALUE_BYTES);
      assertThat(Filter.equalTo(1, value).mayMatch(new Bounds(Map.of(1, bounds)))).isTrue();
    }
  }

  @Test
  void ordersByUnsignedBytesAroundEightBytes() {
    Random random = new Random(1);
    for (int i = 0; i < 20_000; i++) {
      byte[] first = new byte[random.nextInt(12)];
      for (int index = 0; index < first.length; index++) {
        first[index] = (byte) (random.nextInt(3) - 1);
      }
      byte[] second = Arrays.copyOf(first, 1 + random.nextInt(11));
      second[random.nextInt(second.length)] = (byte) (random.nextInt(3) - 1);
      int expected = Integer.signum(Arrays.compareUnsigned(first, second));
      assertThat(Integer.signum(Value.ofBytes(first).compareTo(Value.ofBytes(second))))
          .isEqualTo(expected);
      assertThat(Value.ofBytes(first).equals(Value.ofBytes(second))).isEqualTo(expected == 0);
      assertThat(Value.ofBytes(first).bytes().toByteArray()).isEqualTo(first);
    }
  }

  @Test
  void decodesBoundsOfOneColumn() {
    Map<Integer, ColumnBounds> columns =
        Map.of(
            0,
            ColumnBounds.ONLY_NULLS,
            2,
            ColumnBounds.ofValues(List.of(Value.ofLong(1), Value.ofLong(9)), true),
            300,
            ColumnBounds.of(null, Value.ofString(""), false));
    Bounds stored = Bounds.fromProto(new Bounds(columns).toProto());
    for (int columnId : List.of(300, 1, 0, 2, 1, 300)) {
      assertThat(stored.findColumn(columnId)).isEqualTo(columns.get(columnId));
    }
  }
}
