package dev.lockstep.benchmark.targets;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Probes for processes, store servers and nodes. */
public final class Probes {
  /** Lockstep's own metrics without histograms, and the JVM's memory. */
  public static final Pattern DEFAULT_METRICS =
      Pattern.compile("(?!.*_(bucket|sum|max)\\b)(lockstep_|jvm_memory_used_bytes).*");

  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(TIMEOUT).build();
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Pattern SAMPLE_LINE =
      Pattern.compile("(?m)^(\\w+(?:\\{.*})?) (-?[0-9][0-9.eE+-]*)$");
  private static final Pattern RESIDENT_KIB_LINE = Pattern.compile("VmRSS:\\s*(\\d+) kB");

  // In /proc/PID/io: the reads and writes of sockets and files.
  private static final Pattern IO_BYTES_LINE = Pattern.compile("[rw]char: (\\d+)");
  private static final Pattern IO_CALLS_LINE = Pattern.compile("sysc[rw]: (\\d+)");

  /** The fields cutime and cstime of /proc/PID/stat. */
  private static final Pattern CHILD_TICKS = Pattern.compile("^.*\\)(?: \\S+){13} (\\d+) (\\d+)");

  private static final int TICKS_PER_SECOND = 100;
  private static final String METADATA_BYTES =
      "lockstep_store_written_bytes_total{kind=\"metadata\"}";
  private static final String DATA_BYTES = "lockstep_store_written_bytes_total{kind=\"data\"}";
  private static final String COMPACTION_BYTES = "lockstep_compaction_written_bytes_total";
  private static final String CPU_NANOS = "process_cpu_time_ns_total";

  private static final String DUCKDB_CPU_SECONDS = "lockstep_duckdb_cpu_seconds_total";

  private Probes() {}

  /**
   * Reads the CPU time and, on Linux, the resident memory of local processes and their descendants.
   */
  public static Probe createProcessProbe(String role, Supplier<Stream<ProcessHandle>> processes) {
    return () -> {
      List<ProcessHandle> tree =
          processes
              .get()
              .flatMap(process -> Stream.concat(Stream.of(process), streamDescendants(process)))
              .toList();
      return Map.of(
          Probe.formatSeries(Probe.CPU_SECONDS, role),
          tree.stream().mapToDouble(Probes::readCpuSeconds).sum(),
          Probe.formatSeries("resident_bytes", role),
          tree.stream().mapToDouble(Probes::readResidentBytes).sum(),
          Probe.formatSeries("io_bytes_total", role),
          sumIoCounters(tree, IO_BYTES_LINE),
          Probe.formatSeries("io_calls_total", role),
          sumIoCounters(tree, IO_CALLS_LINE));
    };
  }

  /**
   * The descendants of the generator are the servers that it has started, which have own probes.
   */
  private static Stream<ProcessHandle> streamDescendants(ProcessHandle process) {
    return process.equals(ProcessHandle.current()) ? Stream.empty() : process.descendants();
  }

  private static double sumIoCounters(List<ProcessHandle> processes, Pattern line) {
    return processes.stream()
        .flatMap(process -> line.matcher(readProcessFile(process, "io")).results())
        .mapToDouble(match -> Double.parseDouble(requireNonNull(match.group(1))))
        .sum();
  }

  /** Includes the children that have exited, which are no longer among the descendants. */
  private static double readCpuSeconds(ProcessHandle process) {
    double seconds = process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos() / 1e9;
    Matcher ticks = CHILD_TICKS.matcher(readProcessFile(process, "stat"));
    return ticks.find()
        ? seconds
            + (Double.parseDouble(requireNonNull(ticks.group(1)))
                    + Double.parseDouble(requireNonNull(ticks.group(2))))
                / TICKS_PER_SECOND
        : seconds;
  }

  private static double readResidentBytes(ProcessHandle process) {
    Matcher line = RESIDENT_KIB_LINE.matcher(readProcessFile(process, "status"));
    return line.find() ? 1024 * Double.parseDouble(requireNonNull(line.group(1))) : 0;
  }

  /** Returns an empty string if the process has exited, or the system has no /proc. */
  private static String readProcessFile(ProcessHandle process, String name) {
    try {
      return Files.readString(Path.of("/proc", Long.toString(process.pid()), name));
    } catch (IOException _) {
      return "";
    }
  }

  public static Probe createStoreProbe(URI storeUrl) {
    return () -> {
      JsonNode stats =
          JSON.readTree(fetchText(HttpRequest.newBuilder(storeUrl.resolve("/-/stats"))));
      Map<String, Double> values = new HashMap<>();
      stats
          .path("requests")
          .forEachEntry(
              (method, count) ->
                  values.put(Probe.formatSeries(Probe.STORE_REQUESTS, method), count.asDouble()));
      values.put(Probe.STORE_BYTES_WRITTEN, stats.path("bytes_written").asDouble());
      values.put(Probe.STORE_BYTES_READ, stats.path("bytes_read").asDouble());
      values.put("store_object_count", stats.path("object_count").asDouble());
      values.put(Probe.STORE_STORED_BYTES, stats.path("stored_bytes").asDouble());
      return values;
    };
  }

  /**
   * Reads the Prometheus series of a node that match {@code seriesPattern}.
   *
   * @param cpuRole the role to report the node's CPU time under; null if a process probe reports it
   */
  public static Probe createNodeProbe(
      URI nodeUrl, String token, Pattern seriesPattern, @Nullable String cpuRole) {
    return () -> {
      String text =
          fetchText(
              HttpRequest.newBuilder(nodeUrl.resolve("/metrics"))
                  .header("Authorization", "Bearer " + token));
      Map<String, Double> metrics = new HashMap<>();
      for (Matcher line = SAMPLE_LINE.matcher(text); line.find(); ) {
        metrics.put(requireNonNull(line.group(1)), Double.valueOf(requireNonNull(line.group(2))));
      }
      Map<String, Double> values =
          new HashMap<>(Maps.filterKeys(metrics, seriesPattern.asMatchPredicate()::test));
      values.put(Probe.METADATA_BYTES_WRITTEN, metrics.getOrDefault(METADATA_BYTES, 0.0));
      values.put(Probe.DATA_BYTES_WRITTEN, metrics.getOrDefault(DATA_BYTES, 0.0));
      values.put(Probe.COMPACTED_BYTES_WRITTEN, metrics.getOrDefault(COMPACTION_BYTES, 0.0));
      if (cpuRole != null) {
        values.put(
            Probe.formatSeries(Probe.CPU_SECONDS, cpuRole),
            metrics.getOrDefault(CPU_NANOS, 0.0) / 1e9
                + metrics.getOrDefault(DUCKDB_CPU_SECONDS, 0.0));
      }
      return values;
    };
  }

  private static String fetchText(HttpRequest.Builder request)
      throws IOException, InterruptedException {
    HttpResponse<String> response =
        HTTP.send(request.timeout(TIMEOUT).build(), HttpResponse.BodyHandlers.ofString());
    if (response.statusCode() != 200) {
      throw new IOException(
          "%s returned status %d".formatted(response.uri(), response.statusCode()));
    }
    return response.body();
  }
}
