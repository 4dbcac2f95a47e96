package dev.lockstep.commit.load;

import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.catalog.Catalog;
import java.time.Duration;

/** Adds the time of a ZooKeeper quorum write to every catalog call. */
final class LatencyCatalog {
  private static final Duration LATENCY = Duration.ofMillis(2);

  private LatencyCatalog() {}

  static Catalog wrapCatalog(Catalog delegate) {
    return Reflection.newProxy(
        Catalog.class,
        (_, method, arguments) -> {
          Uninterruptibles.sleepUninterruptibly(LATENCY);
          return method.invoke(delegate, arguments);
        });
  }
}
