package dev.lockstep.duckdb.process;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.common.MachineMemory;
import dev.lockstep.duckdb.Workload;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Owns the DuckDB processes of this JVM, and limits their resident size. DuckDB's own limit covers
 * only its operators, and not its parser, strings or lists. All databases of a JVM share the
 * processes, and their limits add up. Thread-safe.
 */
public final class Supervisor {
  private static final Logger LOG = LoggerFactory.getLogger(Supervisor.class);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);

  /** For the JVMs, and for what DuckDB does not count. */
  private static final long OVERHEAD_BYTES = 768L << 20;

  private static final Supervisor INSTANCE = new Supervisor();

  private final Map<Workload, ProcessGroup> groups =
      Maps.toMap(List.of(Workload.values()), ProcessGroup::new);
  private final Map<Long, Map<Workload, Long>> memoryBytesByDatabaseId = new ConcurrentHashMap<>();
  private final AtomicLong lastDatabaseId = new AtomicLong();

  private final Set<LongConsumer> sizeListeners = ConcurrentHashMap.newKeySet();

  private Supervisor() {
    Thread.ofPlatform().name("duckdb-supervisor").daemon().start(this::superviseProcesses);
  }

  public static Supervisor getInstance() {
    return INSTANCE;
  }

  public ProcessGroup getGroup(Workload workload) {
    return requireNonNull(groups.get(workload));
  }

  /** Returns the id of a new database whose DuckDB instances may use {@code memoryBytes}. */
  public long addDatabase(Map<Workload, Long> memoryBytes) {
    long id = lastDatabaseId.incrementAndGet();
    memoryBytesByDatabaseId.put(id, memoryBytes);
    return id;
  }

  public void removeDatabase(long id) {
    memoryBytesByDatabaseId.remove(id);
    listProcesses().forEach(process -> process.closeDatabase(id));
  }

  /** Gives {@code listener} the resident size of all processes after each check, until removed. */
  public void addSizeListener(LongConsumer listener) {
    sizeListeners.add(listener);
  }

  public synchronized void removeSizeListener(LongConsumer listener) {
    sizeListeners.remove(listener);
  }

  /** Returns the resident size of all processes. */
  public long readResidentBytes() {
    return listProcesses().stream().mapToLong(ChildProcess::readResidentBytes).sum();
  }

  public double readCpuSeconds() {
    return groups.values().stream().mapToLong(ProcessGroup::readCpuNanos).sum() / 1e9;
  }

  public long getStartCount() {
    return groups.values().stream().mapToLong(ProcessGroup::getStartCount).sum();
  }

  private List<ChildProcess> listProcesses() {
    return groups.values().stream()
        .flatMap(group -> group.listRunningProcesses().stream())
        .toList();
  }

  private void superviseProcesses() {
    while (true) {
      Uninterruptibles.sleepUninterruptibly(CHECK_INTERVAL);
      try {
        groups.values().forEach(ProcessGroup::stopIdleProcesses);
        enforceMemoryLimit();
      } catch (RuntimeException e) {
        LOG.error("Checking the DuckDB processes failed", e);
      }
    }
  }

  /**
   * A process may borrow what the others leave unused, up to its own share plus the overhead.
   * Beyond either bound, the process that is furthest above its share is killed.
   */
  private void enforceMemoryLimit() {
    long queryBytes = OVERHEAD_BYTES + getShareBytes(Workload.QUERIES);
    // A small machine has no room for the largest query and the largest write at once.
    long maxBytes =
        Math.clamp(
            MachineMemory.CURRENT.getSharedBytes(),
            queryBytes,
            queryBytes + getShareBytes(Workload.WRITES));
    long totalBytes = 0;
    ChildProcess largest = null;
    long largestExcessBytes = Long.MIN_VALUE;
    for (ChildProcess process : listProcesses()) {
      long residentBytes = process.readResidentBytes();
      long excessBytes = residentBytes - getShareBytes(process.getWorkload());
      totalBytes += residentBytes;
      if (excessBytes > largestExcessBytes) {
        largest = process;
        largestExcessBytes = excessBytes;
      }
    }
    if (largest != null
        && (totalBytes > maxBytes
            || largestExcessBytes > OVERHEAD_BYTES + getShareBytes(largest.getWorkload()))) {
      LOG.warn(
          "Killing {}, which is {} MiB above its share of memory",
          largest,
          largestExcessBytes >> 20);
      largest.kill(ExitCause.MEMORY);
    }
    reportSize(totalBytes);
  }

  private synchronized void reportSize(long totalBytes) {
    sizeListeners.forEach(listener -> listener.accept(totalBytes));
  }

  private long getShareBytes(Workload workload) {
    return memoryBytesByDatabaseId.values().stream()
        .mapToLong(shares -> requireNonNull(shares.get(workload)))
        .sum();
  }
}
