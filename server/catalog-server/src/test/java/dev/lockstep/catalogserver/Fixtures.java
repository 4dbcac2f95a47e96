package dev.lockstep.catalogserver;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Operation;
import dev.lockstep.catalog.Revision;
import dev.lockstep.catalog.TransactionResult;
import dev.lockstep.common.MonotonicClock;
import java.time.Duration;
import java.util.function.BooleanSupplier;

final class Fixtures {
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  private Fixtures() {}

  static ByteString toBytes(String text) {
    return ByteString.copyFromUtf8(text);
  }

  static Revision createEntry(Catalog catalog, String path, String value) {
    TransactionResult result = catalog.transact(new Operation.Create(path, toBytes(value)));
    assertThat(result).isInstanceOf(TransactionResult.Applied.class);
    return ((TransactionResult.Applied) result).getRevision(path);
  }

  static String readText(Catalog catalog, String path) {
    return catalog.read(path).orElseThrow().value().toStringUtf8();
  }

  static void waitUntil(BooleanSupplier condition) {
    long startNanos = MonotonicClock.SYSTEM.getNanos();
    while (!condition.getAsBoolean()) {
      assertThat(MonotonicClock.SYSTEM.hasElapsed(startNanos, TIMEOUT)).as("timed out").isFalse();
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
    }
  }
}
