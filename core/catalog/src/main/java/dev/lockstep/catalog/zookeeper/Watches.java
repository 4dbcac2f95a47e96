package dev.lockstep.catalog.zookeeper;

import dev.lockstep.catalog.Catalog.Subscription;
import dev.lockstep.catalog.Listeners;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** The watched paths of one client. They are installed again on each new connection. */
final class Watches {
  private final class Watch {
    final Listeners listeners = new Listeners();
    final AtomicBoolean notificationPending = new AtomicBoolean();

    /** Leaves ZooKeeper's event thread, which also delivers responses, and merges bursts. */
    void notifyListeners() {
      if (!closed && notificationPending.compareAndSet(false, true)) {
        Thread.startVirtualThread(
            () -> {
              notificationPending.set(false);
              listeners.runAll();
            });
      }
    }
  }

  private final ZnodeLayout layout;
  private volatile boolean closed;

  // Guarded by this.
  private final Map<String, Watch> watchesByPath = new HashMap<>();
  private @Nullable Connection connection;

  Watches(ZnodeLayout layout) {
    this.layout = layout;
  }

  synchronized Subscription addListener(String path, Runnable listener) {
    Watch watch = watchesByPath.computeIfAbsent(path, _ -> new Watch());
    boolean firstListener = watch.listeners.isEmpty();
    Subscription subscription = watch.listeners.add(listener);
    if (firstListener) {
      installWatch(path, watch);
    }
    return () -> removeListener(path, watch, subscription);
  }

  /** Installing a watch also notifies it, which covers changes made while disconnected. */
  synchronized void installAll(Connection newConnection) {
    connection = newConnection;
    watchesByPath.forEach(this::installWatch);
  }

  /** Stops all notifications, since closing the connection would otherwise trigger them. */
  void close() {
    closed = true;
  }

  private synchronized void removeListener(String path, Watch watch, Subscription subscription) {
    subscription.close();
    if (watch.listeners.isEmpty() && watchesByPath.remove(path, watch) && connection != null) {
      getZnodes(path).forEach(connection::removeWatch);
    }
  }

  private void installWatch(String path, Watch watch) {
    if (connection != null) {
      for (String znode : getZnodes(path)) {
        connection.addWatch(znode, watch::notifyListeners);
      }
    }
  }

  private List<String> getZnodes(String path) {
    return List.of(layout.getEntryZnode(path), layout.getDirectoryZnode(path));
  }
}
