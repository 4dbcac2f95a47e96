package dev.lockstep.benchmark.targets;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;

/**
 * A source of resource figures. A name that ends in {@code _total} is a counter, others are gauges.
 */
@FunctionalInterface
public interface Probe {
  String CLIENT_RETRIES = "client_retries_total";
  String STORE_BYTES_WRITTEN = "store_bytes_written_total";
  String METADATA_BYTES_WRITTEN = "metadata_bytes_written_total";

  /** Includes {@link #COMPACTED_BYTES_WRITTEN}. */
  String DATA_BYTES_WRITTEN = "data_bytes_written_total";

  String COMPACTED_BYTES_WRITTEN = "compacted_bytes_written_total";
  String STORE_REQUESTS = "store_requests_total";
  String STORE_BYTES_READ = "store_bytes_read_total";
  String STORE_STORED_BYTES = "store_stored_bytes";
  String CPU_SECONDS = "cpu_seconds_total";

  /** Returns the current value of each series. Throws if the source is down. */
  Map<String, Double> readValues() throws IOException, InterruptedException;

  default double readValue(String series) {
    try {
      return requireNonNull(readValues().get(series), series);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while reading series=" + series, e);
    }
  }

  /** Returns the series of {@code name} that has one label. */
  static String formatSeries(String name, String label) {
    return name + "{" + label + "}";
  }
}
