package dev.lockstep.chaos.command;

import java.io.IOException;
import java.net.URI;
import java.util.HashMap;
import java.util.Map;
import java.util.NoSuchElementException;

/** A lower bound for the sum of one counter of all nodes, which a restart resets. */
final class CounterTotal {
  private final ClusterAdmin admin;
  private final String metricName;
  private final Map<URI, Long> lastValues = new HashMap<>();
  private long total;

  CounterTotal(ClusterAdmin admin, String metricName) {
    this.admin = admin;
    this.metricName = metricName;
  }

  void readNodes() throws InterruptedException {
    for (URI node : admin.listNodeUrls()) {
      try {
        long value = admin.readMetric(node, metricName);
        long lastValue = lastValues.getOrDefault(node, 0L);
        total += value >= lastValue ? value - lastValue : value;
        lastValues.put(node, value);
      } catch (IOException | NoSuchElementException _) {
        // The node is down, or refuses requests. A later call reads it.
      }
    }
  }

  long getTotal() {
    return total;
  }
}
