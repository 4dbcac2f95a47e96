package dev.lockstep.scan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ExclusionListTest extends ScanTestBase {
  /** Intersecting the operands one at a time takes 5 billion steps. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void appliesDeleteWithLongNotInList() {
    history.createTable(0, List.of(BIGINT));
    history.writeEntries(
        history.stageRows(LongStream.range(0, 10).mapToObj(id -> new Object[] {id}).toList(), 10));
    List<Filter> operands =
        LongStream.range(0, 100_001).mapToObj(index -> createNotEqual(3 * index)).toList();
    history.writeEntries(history.createDelete(Filter.and(operands)));

    assertThat(scanRows(Filter.all(), 1)).map(List::getFirst).containsExactly(0L, 3L, 6L, 9L);
  }

  private static Filter createNotEqual(long id) {
    Value value = Value.ofLong(id);
    return Filter.or(
        List.of(
            new Filter.Range(1, null, false, value, false),
            new Filter.Range(1, value, false, null, false)));
  }
}
