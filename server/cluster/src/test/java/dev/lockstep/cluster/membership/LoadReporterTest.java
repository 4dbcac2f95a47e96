package dev.lockstep.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.cluster.proto.LoadReportMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadReporterTest {
  private final AtomicLong nowNanos = new AtomicLong();
  private final LoadReporter reporter = new LoadReporter(nowNanos::get);

  @ParameterizedTest
  @CsvSource({"10, 5, false, 30", "1000, 5, false, 6", "1000, 50, false, 30", "1000, 5, true, 30"})
  void reportsAllLoadAndDelaysOnlyALightOne(
      int memberCount, int busyMillisPerSecond, boolean hasRefusals, int expectedReportCount) {
    List<LoadReportMessage> reports = new ArrayList<>();
    for (int second = 0; second < 60; second++) {
      reporter.recordQueryTime("Sales", Duration.ofMillis(busyMillisPerSecond));
      if (hasRefusals) {
        reporter.recordRefusal("sales");
      }
      nowNanos.addAndGet(Duration.ofSeconds(1).toNanos());
      reporter.pollReport(memberCount, /* hasOtherNews= */ false).ifPresent(reports::add);
    }

    assertThat(reports).hasSize(expectedReportCount);
    assertThat(
            reports.stream()
                .mapToLong(report -> report.getBusyMicrosByDatasetOrThrow("sales"))
                .sum())
        .isEqualTo(60_000L * busyMillisPerSecond);
  }
}
