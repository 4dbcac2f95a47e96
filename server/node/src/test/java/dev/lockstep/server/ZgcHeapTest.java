package dev.lockstep.server;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@EnabledOnOs(OS.LINUX)
@Timeout(120)
class ZgcHeapTest {
  @ParameterizedTest
  @CsvSource({
    "0, 0, 18, 6",
    "1, 4, 18, 7",
    "1, 9, 18, 12",
    "8, 8, 18, 16",
    "12, 12, 18, 18",
    "1, 1, 4, 3",
    "0, 0, 1, 1"
  })
  void leavesHeadroomAboveOldGeneration(long liveGib, long oldGib, long maxGib, long expectedGib) {
    assertThat(ZgcHeap.computeSoftLimit(liveGib << 30, oldGib << 30, maxGib << 30))
        .isEqualTo(expectedGib << 30);
  }

  @Test
  void limitsEmptyHeapAndCollapsesItsPagesWithoutChangingThem() throws Exception {
    assertThat(runHeapProcess())
        .contains("softLimitGib=3", "foundWholeHeap=true", "keptContent=true");
  }

  @Test
  void keepsSoftLimitOfOperator() throws Exception {
    assertThat(runHeapProcess("-XX:SoftMaxHeapSize=7g")).contains("softLimitGib=7");
  }

  private static List<String> runHeapProcess(String... options) throws Exception {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of(options));
    command.addAll(List.of("-XX:+UseZGC", "-Xms64m", "-Xmx9g", "-Xlog:disable"));
    command.add("--enable-native-access=ALL-UNNAMED");
    command.add("--class-path=" + System.getProperty("java.class.path"));
    command.add(HeapProcess.class.getName());
    try (var output = new ProcessBuilder(command).redirectErrorStream(true).start().inputReader()) {
      return output.lines().toList();
    }
  }

  static final class HeapProcess {
    private static final int VALUE_COUNT = 1 << 20;

    private HeapProcess() {}

    static void main() throws Throwable {
      long[] values = LongStream.range(0, VALUE_COUNT).toArray();
      ZgcHeap heap = new ZgcHeap();
      heap.updateSoftLimit();
      heap.collapseNewMappings();

      String softLimit =
          requireNonNull(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class))
              .getVMOption("SoftMaxHeapSize")
              .getValue();
      long committedBytes = Runtime.getRuntime().totalMemory();
      long mappedBytes =
          ZgcHeap.readMappings().asRanges().stream()
              .mapToLong(range -> range.upperEndpoint() - range.lowerEndpoint())
              .sum();
      System.out.println("softLimitGib=" + (Long.parseLong(softLimit) >> 30));
      System.out.println("foundWholeHeap=" + (mappedBytes >= committedBytes));
      System.out.println(
          "keptContent=" + Arrays.equals(values, LongStream.range(0, VALUE_COUNT).toArray()));
    }
  }
}
