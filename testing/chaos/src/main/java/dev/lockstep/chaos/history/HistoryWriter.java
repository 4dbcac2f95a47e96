package dev.lockstep.chaos.history;

import dev.lockstep.common.MonotonicClock;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** Appends events to a file, and is the clock for their times. Thread-safe. */
public final class HistoryWriter implements AutoCloseable {
  private final long originMicros;
  private final long originNanos = MonotonicClock.SYSTEM.getNanos();
  private final BufferedWriter output;

  /** Creates {@code file}. */
  public HistoryWriter(Path file) throws IOException {
    this(Files.newBufferedWriter(file, StandardOpenOption.CREATE_NEW), 0);
  }

  private HistoryWriter(BufferedWriter output, long minTimeMicros) {
    this.output = output;
    this.originMicros =
        Math.max(minTimeMicros, ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()));
  }

  /** Continues {@code file} with times after {@code lastTimeMicros}, whatever the wall clock is. */
  public static HistoryWriter openForAppend(Path file, long lastTimeMicros) throws IOException {
    return new HistoryWriter(
        Files.newBufferedWriter(file, StandardOpenOption.APPEND), lastTimeMicros + 1);
  }

  /** Returns a monotonic time that starts at the Unix time of this writer's creation. */
  public long getTimeMicros() {
    return originMicros + (MonotonicClock.SYSTEM.getNanos() - originNanos) / 1000;
  }

  public void writeEvent(Event event) {
    try {
      // One call per line: BufferedWriter makes each call atomic.
      output.write(History.MAPPER.writeValueAsString(event) + "\n");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    output.close();
  }
}
