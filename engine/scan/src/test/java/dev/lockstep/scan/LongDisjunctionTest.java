package dev.lockstep.scan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.scan.filter.CompiledFilter;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LongDisjunctionTest {
  @Test
  void testsFewOperandsForOneRow() {
    List<Filter> keys =
        LongStream.range(0, 10_000)
            .mapToObj(id -> Filter.and(List.of(createEqual(1, id % 2), createEqual(2, id))))
            .toList();
    CompiledFilter filter =
        CompiledFilter.compile(Filter.or(keys), _ -> ColumnType.of(TypeKind.BIGINT));
    AtomicInteger testCount = new AtomicInteger();

    boolean matches =
        filter.mayMatch(
            columnId -> {
              testCount.incrementAndGet();
              Value value = Value.ofLong(columnId == 1 ? 1 : 9_999);
              return ColumnBounds.of(value, value, false);
            });

    assertThat(matches).isTrue();
    assertThat(testCount.get()).isLessThan(100);
    assertThat(filter.estimateHeapBytes()).isLessThan(100L * keys.size());
  }

  private static Filter createEqual(int columnId, long value) {
    return Filter.equalTo(columnId, Value.ofLong(value));
  }
}
