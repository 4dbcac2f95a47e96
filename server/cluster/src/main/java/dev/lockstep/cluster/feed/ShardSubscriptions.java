package dev.lockstep.cluster.feed;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.lockstep.cluster.membership.Member;
import dev.lockstep.cluster.proto.PushFilesResponse;
import dev.lockstep.cluster.proto.SubscriptionMessage;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.shard.KeyRanges;
import java.time.Duration;
import java.util.function.BiPredicate;

/**
 * The tables that the owners of shards have asked this node for, in their responses to pushes. An
 * owner gets no other table, because it would receive the rows of all shards. Thread-safe.
 */
final class ShardSubscriptions {
  /** After this long, a push without files asks for the subscription again. */
  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(1);

  private static final SubscriptionMessage ALL_TABLES =
      SubscriptionMessage.newBuilder().setAcceptsOtherTables(true).build();

  private record Subscriber(String memberName, String dataset) {}

  private record Subscription(SubscriptionMessage tables, long arrivalNanos) {}

  private final MonotonicClock clock;
  private final Cache<Subscriber, Subscription> subscriptions;

  ShardSubscriptions(MonotonicClock clock) {
    this.clock = clock;
    this.subscriptions =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .ticker(clock::getNanos)
            .expireAfterWrite(Duration.ofMinutes(5))
            .build();
  }

  void recordResponse(Member owner, String dataset, PushFilesResponse response) {
    subscriptions.put(
        new Subscriber(owner.name(), dataset),
        new Subscription(
            response.hasSubscription() ? response.getSubscription() : ALL_TABLES,
            clock.getNanos()));
  }

  boolean isRefreshDue(Member owner, String dataset) {
    Subscription known = subscriptions.getIfPresent(new Subscriber(owner.name(), dataset));
    return known == null || clock.hasElapsed(known.arrivalNanos, REFRESH_INTERVAL);
  }

  /** Returns a test of a file's table and bounds, for an {@code owner} of {@code keys}. */
  BiPredicate<String, Bounds> createFileFilter(Member owner, String dataset, KeyRanges keys) {
    Subscription known = subscriptions.getIfPresent(new Subscriber(owner.name(), dataset));
    if (known == null) {
      return (_, _) -> false;
    }
    return (table, bounds) -> {
      int columnId = known.tables.getKeyColumnIdsByTableOrDefault(table, -1);
      return columnId < 0
          ? known.tables.getAcceptsOtherTables()
          : columnId == 0 || keys.toFilter(columnId).mayMatch(bounds);
    };
  }
}
