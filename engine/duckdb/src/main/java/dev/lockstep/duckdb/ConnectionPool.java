package dev.lockstep.duckdb;

import dev.lockstep.duckdb.process.ChildProcess;
import dev.lockstep.duckdb.protocol.InstanceSettings;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Connections without a request and without temporary objects. Thread-safe. */
final class ConnectionPool {
  private static final int CAPACITY = 64;

  private final Deque<ChildConnection> connections = new ArrayDeque<>();

  synchronized @Nullable ChildConnection takeConnection(
      ChildProcess process, InstanceSettings settings) {
    for (Iterator<ChildConnection> iterator = connections.iterator(); iterator.hasNext(); ) {
      ChildConnection connection = iterator.next();
      if (connection.process().equals(process) && connection.settings().equals(settings)) {
        iterator.remove();
        return connection;
      }
    }
    return null;
  }

  synchronized void addConnection(ChildConnection connection) {
    connections.addFirst(connection);
    if (connections.size() > CAPACITY) {
      connections.removeLast().channel().close();
    }
  }

  synchronized void closeConnections() {
    connections.forEach(connection -> connection.channel().close());
    connections.clear();
  }
}
