package dev.lockstep.duckdb.child;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.duckdb.protocol.InstanceSettings;
import dev.lockstep.duckdb.protocol.Message;
import dev.lockstep.duckdb.protocol.MessageChannel;
import dev.lockstep.duckdb.protocol.MessageType;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.sql.SQLException;
import java.time.Duration;
import java.util.function.Function;
import org.duckdb.DuckDBConnection;
import org.jspecify.annotations.Nullable;

/** One socket, its thread and its DuckDB connection. */
final class ChildSession {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** DuckDB forgets an interrupt when the next statement starts, so it is repeated. */
  private static final Duration INTERRUPT_INTERVAL = Duration.ofMillis(10);

  /** Bounds a cancelled request that is blocked, or that has too little of a core to time out. */
  private static final Duration MAX_CANCELLATION_TIME = Duration.ofSeconds(10);

  private final long id;
  private final MessageChannel channel;
  private final Function<InstanceSettings, Instance> instances;
  private final Thread thread;

  /** The connection, while a request runs on it. Guarded by this. */
  private @Nullable DuckDBConnection busyConnection;

  ChildSession(
      long id,
      MessageChannel channel,
      Function<InstanceSettings, Instance> instances,
      Runnable onClose) {
    this.id = id;
    this.channel = channel;
    this.instances = instances;
    this.thread =
        Thread.ofPlatform().name("session-" + id).daemon().unstarted(() -> serveRequests(onClose));
  }

  void start() {
    thread.start();
  }

  private void serveRequests(Runnable onClose) {
    try (channel) {
      Instance instance = instances.apply(InstanceSettings.fromMessage(channel.receiveMessage()));
      try (DuckDBConnection connection = instance.openConnection()) {
        RequestHandler handler = new RequestHandler(connection, instance.getRowSources(), channel);
        channel.sendMessage(new Message(MessageType.DONE).writeLong(id));
        while (true) {
          channel.sendMessage(runRequest(handler, connection, channel.receiveMessage()));
        }
      }
    } catch (IOException expected) {
      // The node ends a session by closing its socket.
    } catch (SQLException e) {
      throw new IllegalStateException("cannot open or close a DuckDB connection", e);
    } finally {
      onClose.run();
    }
  }

  /** Returns the last message of the response, which ends with the CPU time of this thread. */
  private Message runRequest(RequestHandler handler, DuckDBConnection connection, Message request) {
    RequestCpuTimer timer = new RequestCpuTimer();
    setBusyConnection(connection);
    try {
      return timer.appendCpuTime(handler.handleRequest(request, timer));
    } finally {
      setBusyConnection(null);
    }
  }

  private synchronized void setBusyConnection(@Nullable DuckDBConnection connection) {
    busyConnection = connection;
  }

  private synchronized boolean interruptRequest() {
    if (busyConnection != null) {
      DriverInternals.interruptConnection(busyConnection);
    }
    return busyConnection != null;
  }

  /**
   * Ends the session. Returns false if its request used {@code cpuTimeout} without stopping: DuckDB
   * checks for an interrupt neither in its parser nor within a function.
   */
  boolean cancelRequest(Duration cpuTimeout) {
    channel.close();
    long startNanos = MonotonicClock.SYSTEM.getNanos();
    long startCpuNanos = THREADS.getThreadCpuTime(thread.threadId());
    do {
      if (interruptRequest()
          && (THREADS.getThreadCpuTime(thread.threadId()) - startCpuNanos > cpuTimeout.toNanos()
              || MonotonicClock.SYSTEM.hasElapsed(startNanos, MAX_CANCELLATION_TIME))) {
        return false;
      }
      Uninterruptibles.joinUninterruptibly(thread, INTERRUPT_INTERVAL);
    } while (thread.isAlive());
    return true;
  }
}
