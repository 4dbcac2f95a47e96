package dev.lockstep.parquet.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowOrderTest {
  private record Domain(ColumnType type, Function<Random, Object> generator) {
    static Domain of(ColumnType type, Object... values) {
      return new Domain(type, random -> values[random.nextInt(values.length)]);
    }
  }

  private static final ColumnType BIGINT = ColumnType.of(TypeKind.BIGINT);
  private static final ColumnType VARCHAR = ColumnType.of(TypeKind.VARCHAR);

  private static final List<Domain> DOMAINS =
      List.of(
          Domain.of(BIGINT, Long.MIN_VALUE, -1L, 0L, 255L, 256L, Long.MAX_VALUE, null),
          new Domain(BIGINT, Random::nextLong),
          new Domain(BIGINT, random -> random.nextLong(-300, 5_000)),
          Domain.of(ColumnType.of(TypeKind.INTEGER), 70_000, 70_255, 70_256),
          Domain.of(ColumnType.of(TypeKind.FLOAT), Float.NaN, -2.5f, -0.0f, 0.0f, 1f),
          Domain.of(
              ColumnType.of(TypeKind.DOUBLE),
              Double.NaN,
              Double.NEGATIVE_INFINITY,
              -2.5,
              -0.0,
              0.0,
              1e300,
              null),
          Domain.of(VARCHAR, "", "\0", "a", "Z", "\uFFFD", "😀", null),
          new Domain(
              VARCHAR,
              random -> "a".repeat(random.nextInt(17)) + "\0b".substring(random.nextInt(3))),
          Domain.of(
              ColumnType.ofDecimal(38, 0),
              BigDecimal.TEN.pow(30),
              BigDecimal.valueOf(-5),
              BigDecimal.TWO,
              null));

  @Test
  void sortsStablyInSqlOrderWithNullsLast() {
    Random random = new Random(1);
    for (int round = 0; round < 300; round++) {
      int rowCount = round < 100 ? round : random.nextInt(2_000);
      List<ColumnBuffer> keys = new ArrayList<>();
      Comparator<Integer> comparator = (_, _) -> 0;
      for (int id = 1; id <= 3; id++) {
        Domain domain = DOMAINS.get(random.nextInt(DOMAINS.size()));
        Object[] values = drawValues(domain, rowCount, random);
        ColumnBuffer buffer = new ColumnBuffer(new Column(id, "c", domain.type(), true), rowCount);
        Arrays.stream(values).forEach(buffer::addObject);
        keys.add(buffer);
        comparator = comparator.thenComparing(row -> values[row], createOrder(domain.type()));
      }
      int start = round % 2 * rowCount / 3;
      RowOrder order = new RowOrder(rowCount);

      order.sortRange(keys, start, rowCount);

      int[] rows = order.getRows();
      assertThat(Arrays.stream(rows, start, rowCount).boxed().toList())
          .isEqualTo(IntStream.range(start, rowCount).boxed().sorted(comparator).toList());
      for (int index = start + 1; index < rowCount; index++) {
        assertThat(order.equalsPrevious(index))
            .isEqualTo(comparator.compare(rows[index - 1], rows[index]) == 0);
      }
    }
  }

  @Test
  void sortsStringsThatShareLongPrefixes() {
    int rowCount = 2_000;
    ColumnBuffer strings = new ColumnBuffer(new Column(1, "c", VARCHAR, false), rowCount);
    IntStream.range(0, rowCount)
        .forEach(row -> strings.addString("a".repeat(8 * (rowCount - row))));
    RowOrder order = new RowOrder(rowCount);

    order.sortRows(List.of(strings));

    assertThat(order.getRows())
        .isEqualTo(IntStream.range(0, rowCount).map(row -> rowCount - 1 - row).toArray());
  }

  /** Half of the results consist of a few ascending runs, as the inputs of a merge do. */
  private static Object[] drawValues(Domain domain, int rowCount, Random random) {
    Object[] values = new Object[rowCount];
    Arrays.setAll(values, _ -> domain.generator().apply(random));
    int runLength = random.nextBoolean() ? 1 : 1 + rowCount / random.nextInt(1, 12);
    for (int start = 0; start < rowCount; start += runLength) {
      Arrays.sort(values, start, Math.min(rowCount, start + runLength), createOrder(domain.type()));
    }
    return values;
  }

  private static Comparator<Object> createOrder(ColumnType type) {
    return Comparator.nullsLast(Comparator.comparing(value -> Value.of(type, value)));
  }
}
