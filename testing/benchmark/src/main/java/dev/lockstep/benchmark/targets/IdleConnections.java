package dev.lockstep.benchmark.targets;

import java.time.Duration;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.jspecify.annotations.Nullable;

/** The idle connections to one server, most recently used first. Thread-safe. */
final class IdleConnections<C extends AutoCloseable> {
  private record Entry<C>(C connection, long releaseNanos) {}

  private final Deque<Entry<C>> entries = new ConcurrentLinkedDeque<>();
  private final long idleTimeoutNanos;

  IdleConnections(Duration idleTimeout) {
    idleTimeoutNanos = idleTimeout.toNanos();
  }

  /** Returns null if no connection was released within the idle timeout. */
  @Nullable C pollConnection() {
    for (Entry<C> entry = entries.pollFirst(); entry != null; entry = entries.pollFirst()) {
      if (System.nanoTime() - entry.releaseNanos() < idleTimeoutNanos) {
        return entry.connection();
      }
      closeQuietly(entry.connection());
    }
    return null;
  }

  void releaseConnection(C connection) {
    entries.addFirst(new Entry<>(connection, System.nanoTime()));
  }

  void closeAll() {
    for (C connection = pollConnection(); connection != null; connection = pollConnection()) {
      closeQuietly(connection);
    }
  }

  static void closeQuietly(AutoCloseable connection) {
    try {
      connection.close();
    } catch (Exception _) {
      // The connection is discarded either way.
    }
  }
}
