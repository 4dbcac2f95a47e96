package dev.lockstep.scan;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.format.filter.Filter;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class OverlappingKeysTest extends ScanTestBase {
  private static final int FILE_COUNT = 100;

  /** A scan checks its statement once for each pair of segments whose keys it compares. */
  private final AtomicInteger checkCount = new AtomicInteger();

  @Override
  public void checkActive() {
    checkCount.incrementAndGet();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/large-upserts-outrun-compaction.md",
      withExceptions = AssertionError.class)
  void comparesFewerThanAllPairsOfSegments() {
    history.createTable(1, List.of(BIGINT));
    for (long id = 1; id <= FILE_COUNT; id++) {
      long firstId = id;
      List<Object[]> rows =
          LongStream.rangeClosed(-10, 10)
              .map(step -> step * FILE_COUNT + firstId)
              .mapToObj(key -> new Object[] {key})
              .toList();
      history.writeEntries(history.stageRows(rows, rows.size()));
    }

    checkState(scanRows(Filter.all(), 1).size() == 21 * FILE_COUNT, "the scan lost rows");
    assertThat(checkCount.get()).isLessThan(20 * FILE_COUNT);
  }
}
