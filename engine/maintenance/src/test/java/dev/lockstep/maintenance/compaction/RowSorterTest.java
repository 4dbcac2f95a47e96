package dev.lockstep.maintenance.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.scan.vector.CanonicalValues;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowSorterTest {
  private record Domain(ColumnType type, List<Object> values) {}

  private static final List<Domain> DOMAINS =
      List.of(
          new Domain(
              ColumnType.of(TypeKind.BIGINT),
              Arrays.asList(Long.MIN_VALUE, -1L, 0L, 255L, 256L, Long.MAX_VALUE, null)),
          new Domain(ColumnType.of(TypeKind.INTEGER), Arrays.asList(70_000L, 70_255L, 70_256L)),
          new Domain(
              ColumnType.of(TypeKind.DOUBLE),
              Arrays.asList(Double.NaN, Double.NEGATIVE_INFINITY, -2.5, -0.0, 0.0, 1e300, null)),
          new Domain(
              ColumnType.of(TypeKind.VARCHAR), Arrays.asList("", "a", "Z", "\uFFFD", "😀", null)),
          new Domain(
              ColumnType.ofDecimal(38, 2), Arrays.asList(BigInteger.TEN.pow(30), -5L, 3L, null)));

  @Test
  void sortsStablyInSqlOrderWithNullsLast() {
    Random random = new Random(1);
    for (int rowCount = 0; rowCount < 100; rowCount++) {
      RowSorter sorter = new RowSorter(rowCount);
      Comparator<Integer> expectedOrder = Comparator.naturalOrder();
      for (int columnIndex = 0; columnIndex < 3; columnIndex++) {
        Domain domain = DOMAINS.get(random.nextInt(DOMAINS.size()));
        Vector values = new Vector(Layout.of(domain.type.kind()));
        random
            .ints(rowCount, 0, domain.values.size())
            .forEach(index -> values.appendValue(domain.values.get(index)));

        sorter.sortByColumn(values, domain.type);

        expectedOrder = createOrder(values, domain.type).thenComparing(expectedOrder);
        assertThat(Arrays.stream(sorter.getRowIndexes()).boxed().toList())
            .isEqualTo(IntStream.range(0, rowCount).boxed().sorted(expectedOrder).toList());
      }
    }
  }

  private static Comparator<Integer> createOrder(Vector values, ColumnType type) {
    return Comparator.comparing(
        row ->
            values.isNull(row)
                ? null
                : Value.of(type, CanonicalValues.readValue(values, row, type)),
        Comparator.nullsLast(Comparator.<Value>naturalOrder()));
  }
}
