package dev.lockstep.benchmark.report;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** The JSON form of a {@link BenchResult}. It keeps whole histograms, so that results can merge. */
public final class ResultFile {
  private static final ObjectMapper JSON =
      new ObjectMapper()
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  /** {@code histogram} is a compressed HdrHistogram of microseconds, in Base64. */
  record Latency(long count, double p50Ms, double p99Ms, double maxMs, String histogram) {}

  record Document(
      String target,
      String workload,
      double durationSeconds,
      List<Integer> shardIndexes,
      int shardCount,
      boolean correct,
      Map<String, Double> figures,
      Map<String, Latency> latencies,
      String scannedRowsHistogram,
      Map<String, Double> counts,
      Map<String, Double> longestGapsMs,
      List<String> violations,
      List<String> errors) {}

  private ResultFile() {}

  public static void writeResult(BenchResult result, Path file) throws IOException {
    Measurements measurements = result.measurements();
    Map<String, Latency> latencies = new TreeMap<>();
    measurements
        .getHistograms()
        .forEach(
            (series, histogram) -> {
              latencies.put(
                  series,
                  new Latency(
                      histogram.getTotalCount(),
                      measurements.getPercentileMs(series, 50),
                      measurements.getPercentileMs(series, 99),
                      measurements.getPercentileMs(series, 100),
                      encodeHistogram(histogram)));
            });
    JSON.writerWithDefaultPrettyPrinter()
        .writeValue(
            file.toFile(),
            new Document(
                result.target(),
                result.workload(),
                result.durationSeconds(),
                result.shardIndexes(),
                result.shardCount(),
                result.isCorrect(),
                result.computeFigures(),
                latencies,
                encodeHistogram(measurements.getScannedRows()),
                measurements.getCounts(),
                result.longestGapsMs(),
                result.violations(),
                result.errors()));
  }

  public static BenchResult readResult(Path file) throws IOException {
    Document document = JSON.readValue(file.toFile(), Document.class);
    Measurements measurements = new Measurements();
    document.counts().forEach(measurements::addCount);
    for (Map.Entry<String, Latency> entry : document.latencies().entrySet()) {
      measurements.addHistogram(
          entry.getKey(), decodeHistogram(entry.getValue().histogram(), file));
    }
    measurements.getScannedRows().add(decodeHistogram(document.scannedRowsHistogram(), file));
    return new BenchResult(
        document.target(),
        document.workload(),
        document.durationSeconds(),
        document.shardIndexes(),
        document.shardCount(),
        measurements,
        document.longestGapsMs(),
        document.violations(),
        document.errors());
  }

  private static String encodeHistogram(Histogram histogram) {
    ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    int length = histogram.encodeIntoCompressedByteBuffer(buffer);
    return Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length));
  }

  private static Histogram decodeHistogram(String base64, Path file) throws IOException {
    try {
      return Histogram.fromString(base64);
    } catch (DataFormatException e) {
      throw new IOException("a histogram in %s is corrupt".formatted(file), e);
    }
  }
}
