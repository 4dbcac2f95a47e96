package dev.lockstep.server.service;

import static java.util.Objects.requireNonNull;

import dev.lockstep.common.MonotonicClock;
import dev.lockstep.common.TenantShare;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A queue with controlled delay, in which tenants take turns. It absorbs a burst, and a fixed
 * number of clients that wait for their answers. It is overloaded once it keeps growing or stays
 * very slow, and then refuses what would wait longer than {@link #TARGET_DELAY}, except from
 * tenants that use far less than another. See journal/fair-shares.md. Not thread-safe.
 */
final class WaitQueue<T> {
  static final Duration TARGET_DELAY = Duration.ofMillis(50);

  /** Drops the backlog that built up before an overload was detected. */
  static final Duration OVERLOADED_TIMEOUT = TARGET_DELAY.multipliedBy(2);

  /** By then the client has probably retried. */
  static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** A longer delay that lasts for {@link #INTERVAL} is an overload, even without growth. */
  static final Duration MAX_STANDING_DELAY = Duration.ofMillis(500);

  static final Duration INTERVAL = Duration.ofSeconds(2);

  /** Growth up to this size is no overload: the panels of one dashboard arrive together. */
  static final int MAX_BURST_SIZE = 64;

  static final Duration GROWTH_SAMPLE_INTERVAL = Duration.ofMillis(100);
  private static final double MIN_GROWTH_FACTOR = 1.125;
  private static final int MIN_GROWTH_SAMPLE_COUNT = 2;

  /** With more waiting tenants, the overload is general, and nobody is exempt from refusals. */
  private static final int MAX_EXEMPT_TENANT_COUNT = 64;

  /** Up to this many tenants can always queue one element, however slow the others' are. */
  private static final int MIN_ADMITTED_TENANT_COUNT = 8;

  /** Bounds the time spent on looking for expired elements. */
  private static final long EXPIRY_INTERVAL_NANOS_PER_TENANT = 10_000;

  /** Has no empty queue. The first has the next turn. */
  private final SequencedMap<TenantShare, TenantQueue<T>> queuesByTenant = new LinkedHashMap<>();

  private final DepartureRate totalRate = new DepartureRate();
  private final MonotonicClock clock;

  /** Reused, so that an element that passes through an empty queue allocates no other. */
  private @Nullable TenantQueue<T> spareQueue;

  /** Of the tenants that have found others waiting, the one with the highest load. */
  private TenantShare heaviestTenant = TenantShare.UNATTRIBUTED;

  private int size;
  private long lastExpiryNanos;
  private long lastShortDelayNanos;
  private long lastRefusalNanos;
  private long firstOverflowNanos;
  private long lastSampleNanos;
  private int sampledSize;
  private int growthSampleCount;

  WaitQueue(MonotonicClock clock) {
    this.clock = clock;
    long nowNanos = clock.getNanos();
    totalRate.resetRate(0, nowNanos);
    this.lastExpiryNanos = nowNanos;
    this.lastShortDelayNanos = nowNanos;
    this.firstOverflowNanos = nowNanos - INTERVAL.toNanos();
    this.lastSampleNanos = nowNanos;
    this.lastRefusalNanos = nowNanos - INTERVAL.toNanos();
  }

  /**
   * Ends an overload if nothing has waited for {@code idleTime}. Refused clients retry together,
   * and each such burst would otherwise be refused again, with idle cores in between.
   */
  void endOverloadIfIdle(Duration idleTime) {
    if (isEmpty()
        && clock.hasElapsed(totalRate.getLastDepartureNanos(), idleTime)
        && clock.hasElapsed(lastRefusalNanos, idleTime)) {
      lastRefusalNanos = clock.getNanos() - INTERVAL.toNanos();
    }
  }

  /**
   * Records that the caller has refused an arrival for lack of room. A full queue cannot grow, so
   * it is overloaded once that lasts longer than a burst.
   */
  void recordOverflow() {
    if (clock.hasElapsed(firstOverflowNanos, MAX_STANDING_DELAY)) {
      firstOverflowNanos = clock.getNanos();
    } else if (clock.hasElapsed(firstOverflowNanos, TARGET_DELAY)) {
      lastRefusalNanos = clock.getNanos();
    }
  }

  /** Decides whether a new arrival is refused, and records that decision. */
  boolean refusesArrival(TenantShare tenant) {
    long nowNanos = clock.getNanos();
    if (!isEmpty() && getLoadNanos(tenant, nowNanos) >= getLoadNanos(heaviestTenant, nowNanos)) {
      heaviestTenant = tenant;
    }
    long delayNanos = predictDelayNanos(tenant, nowNanos);
    long longestDelayNanos =
        Math.max(predictDelayNanos(heaviestTenant, nowNanos), size * totalRate.getMeanGapNanos());
    if (Math.max(delayNanos, longestDelayNanos) < MAX_STANDING_DELAY.toNanos()) {
      lastShortDelayNanos = nowNanos;
    }
    sampleGrowth(nowNanos);
    boolean isRefused =
        delayNanos >= TARGET_DELAY.toNanos()
            && (queuesByTenant.containsKey(tenant)
                || queuesByTenant.size() >= MIN_ADMITTED_TENANT_COUNT)
            && !isExempt(tenant, nowNanos)
            && (isOverloaded()
                || clock.hasElapsed(lastShortDelayNanos, INTERVAL)
                || (size() >= MAX_BURST_SIZE && growthSampleCount >= MIN_GROWTH_SAMPLE_COUNT));
    if (isRefused) {
      lastRefusalNanos = nowNanos;
    }
    return isRefused;
  }

  /**
   * The age of the head alone would lag: at three times capacity, the tail waits thrice as long.
   */
  private long predictDelayNanos(TenantShare tenant, long nowNanos) {
    if (isEmpty()) {
      return 0;
    }
    TenantQueue<T> queue = queuesByTenant.get(tenant);
    return queue == null
        ? queuesByTenant
            .sequencedValues()
            .getFirst()
            .predictDelayNanos(totalRate, queuesByTenant.size(), nowNanos)
        : queue.predictDelayNanos(queue.getRate(), queue.getArrivalCount(), nowNanos);
  }

  /** Returns the time that {@code tenant} has recently used, and that it is waiting to use. */
  private long getLoadNanos(TenantShare tenant, long nowNanos) {
    return tenant.getRecentNanos(nowNanos)
        + (countElements(tenant) + 1) * totalRate.getMeanGapNanos();
  }

  /** Returns whether an overload is another tenant's doing. */
  private boolean isExempt(TenantShare tenant, long nowNanos) {
    return !isHeaviest(tenant)
        && queuesByTenant.size() <= MAX_EXEMPT_TENANT_COUNT
        && getLoadNanos(heaviestTenant, nowNanos)
            > 2 * getLoadNanos(tenant, nowNanos) + TARGET_DELAY.toNanos();
  }

  boolean isHeaviest(TenantShare tenant) {
    return tenant.equals(heaviestTenant);
  }

  private void sampleGrowth(long nowNanos) {
    if (isEmpty() || clock.hasElapsed(lastSampleNanos, GROWTH_SAMPLE_INTERVAL)) {
      growthSampleCount = size() > sampledSize * MIN_GROWTH_FACTOR ? growthSampleCount + 1 : 0;
      sampledSize = size();
      lastSampleNanos = nowNanos;
    }
  }

  /** A queue that is short only because of recent refusals is still overloaded. */
  private boolean isOverloaded() {
    return !clock.hasElapsed(lastRefusalNanos, INTERVAL);
  }

  /** Removes and returns the elements that have waited too long and match {@code isRefusable}. */
  List<T> removeExpired(Predicate<T> isRefusable) {
    long nowNanos = clock.getNanos();
    if (isEmpty()
        || nowNanos - lastExpiryNanos
            < (queuesByTenant.size() - 1) * EXPIRY_INTERVAL_NANOS_PER_TENANT) {
      return List.of();
    }
    lastExpiryNanos = nowNanos;
    boolean isOverloaded = isOverloaded();
    List<T> expired = new ArrayList<>();
    queuesByTenant.forEach(
        (tenant, queue) -> {
          Duration timeout =
              isOverloaded && !isExempt(tenant, nowNanos) ? OVERLOADED_TIMEOUT : TIMEOUT;
          queue.removeExpired(nowNanos - timeout.toNanos(), isRefusable, expired);
        });
    if (!expired.isEmpty()) {
      size -= expired.size();
      queuesByTenant.values().removeIf(queue -> queue.size() == 0);
    }
    return expired;
  }

  void addLast(TenantShare tenant, T element) {
    long nowNanos = clock.getNanos();
    openQueue(tenant, nowNanos).addLast(element, nowNanos);
    size++;
  }

  /**
   * Puts an {@code element} that has already had its turn before all others. That of the heaviest
   * tenant, or of one with a backlog, only passes its tenant's, or each would delay the other
   * tenants by its whole time.
   */
  void addFirst(TenantShare tenant, T element) {
    TenantQueue<T> queue = openQueue(tenant, clock.getNanos());
    queue.addFirst(element);
    size++;
    if (!isHeaviest(tenant) && queue.getArrivalCount() == 0) {
      queuesByTenant.putFirst(tenant, queue);
    }
  }

  private TenantQueue<T> openQueue(TenantShare tenant, long nowNanos) {
    TenantQueue<T> queue = queuesByTenant.get(tenant);
    if (queue == null) {
      queue = spareQueue == null ? new TenantQueue<>() : spareQueue;
      spareQueue = null;
      queuesByTenant.put(tenant, queue);
      queue.getRate().resetRate(queuesByTenant.size() * totalRate.getMeanGapNanos(), nowNanos);
    }
    return queue;
  }

  /** Returns the first element of the next tenant whose first element {@code isEligible}. */
  @Nullable T findFirst(Predicate<T> isEligible) {
    for (TenantQueue<T> queue : queuesByTenant.values()) {
      if (isEligible.test(queue.getFirst())) {
        return queue.getFirst();
      }
    }
    return null;
  }

  T getLast() {
    return queuesByTenant.sequencedValues().getLast().getLast();
  }

  /** Removes the first element of {@code tenant}, and ends its turn. */
  T removeFirst(TenantShare tenant) {
    TenantQueue<T> queue = requireNonNull(queuesByTenant.get(tenant));
    T element = queue.removeFirst(totalRate, clock.getNanos());
    queuesByTenant.putLast(tenant, queue);
    recordRemoval(tenant, queue);
    return element;
  }

  void remove(TenantShare tenant, T element) {
    TenantQueue<T> queue = queuesByTenant.get(tenant);
    if (queue != null && queue.remove(element)) {
      recordRemoval(tenant, queue);
    }
  }

  private void recordRemoval(TenantShare tenant, TenantQueue<T> queue) {
    size--;
    if (queue.size() == 0) {
      spareQueue = queuesByTenant.remove(tenant);
    }
  }

  Set<TenantShare> getTenants() {
    return queuesByTenant.keySet();
  }

  int countElements(TenantShare tenant) {
    TenantQueue<T> queue = queuesByTenant.get(tenant);
    return queue == null ? 0 : queue.size();
  }

  boolean isEmpty() {
    return size() == 0;
  }

  int size() {
    return size;
  }
}
