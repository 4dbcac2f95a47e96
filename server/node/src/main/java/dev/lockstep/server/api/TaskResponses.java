package dev.lockstep.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.query.Cancellation;
import dev.lockstep.server.http.ApiException;
import dev.lockstep.server.http.Exchange;
import dev.lockstep.server.json.Json;
import dev.lockstep.server.service.WriteTimeouts;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;

/** Streams the progress and the result of a long task as NDJSON. */
public final class TaskResponses {
  private static final String NDJSON_MEDIA_TYPE = "application/x-ndjson";
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(1);

  private TaskResponses() {}

  /** Like {@link #streamTask}, for admins only. */
  static void runTask(Exchange exchange, Function<Consumer<Record>, Record> task)
      throws IOException {
    exchange.getPrincipal().grants().checkAdmin();
    streamTask(exchange, task);
  }

  /** Runs {@code task}, whose progress and result are records. */
  public static void streamTask(Exchange exchange, Function<Consumer<Record>, Record> task)
      throws IOException {
    OutputStream output =
        exchange.openStream(
            NDJSON_MEDIA_TYPE, WriteTimeouts.getPauseTimeout(null), new Cancellation());
    // A client that has the status does not send the task to another node if this one fails.
    output.flush();
    AtomicLong lastProgressNanos = new AtomicLong(MonotonicClock.SYSTEM.getNanos());
    try {
      Record result =
          task.apply(
              progress -> {
                if (MonotonicClock.SYSTEM.hasElapsed(lastProgressNanos.get(), PROGRESS_INTERVAL)) {
                  lastProgressNanos.set(MonotonicClock.SYSTEM.getNanos());
                  writeLine(output, "progress", progress);
                }
              });
      writeLine(output, "result", result);
    } catch (LockstepException e) {
      writeLine(output, "error", ApiException.formatError(e.getCode(), e.getMessage()));
    }
    output.close();
  }

  private static void writeLine(OutputStream output, String name, Object value) {
    try {
      output.write((Json.MAPPER.writeValueAsString(Map.of(name, value)) + "\n").getBytes(UTF_8));
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
