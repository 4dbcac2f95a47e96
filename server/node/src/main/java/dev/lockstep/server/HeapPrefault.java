package dev.lockstep.server;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;
import java.nio.channels.ClosedByInterruptException;
import java.time.Duration;
import java.util.LongSummaryStatistics;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has Linux allocate the pages that the heap is about to grow into.
 *
 * <p>Otherwise the collector takes those page faults during its pauses, which on a virtual machine
 * makes them ten times as long. {@code -XX:+AlwaysPreTouch} would delay the start by many seconds
 * instead, and make the whole heap of an idle node resident. See journal/node-runtime.md.
 */
final class HeapPrefault implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HeapPrefault.class);

  /** Faults pages in without changing their content. Linux has it since 5.14. */
  private static final int MADV_POPULATE_WRITE = 23;

  /** Replaces small pages by a huge one with the same content. Linux has it since 6.1. */
  private static final int MADV_COLLAPSE = 25;

  /** Each call holds the lock on the address space. */
  static final long CHUNK_BYTES = 2 << 20;

  private static final long LEAD_BYTES = 400 << 20;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Pattern ADDRESS = Pattern.compile("0x\\p{XDigit}{16}");

  private final Thread thread =
      Thread.ofPlatform().name("heap-prefault").daemon().unstarted(HeapPrefault::followHeap);

  private HeapPrefault() {}

  static HeapPrefault start() {
    HeapPrefault prefault = new HeapPrefault();
    if ("Linux".equals(System.getProperty("os.name"))) {
      prefault.thread.start();
    }
    return prefault;
  }

  private static void followHeap() {
    try {
      if (ZgcHeap.isInUse()) {
        followZgcHeap();
      } else {
        followG1Heap();
      }
    } catch (InterruptedException | ClosedByInterruptException _) {
      // The node is stopping.
    } catch (Throwable e) {
      LOG.warn("prefaulting the heap failed, so collections will be slower while it grows", e);
    }
  }

  private static void followZgcHeap() throws Throwable {
    ZgcHeap heap = new ZgcHeap();
    while (true) {
      heap.updateSoftLimit();
      heap.collapseNewMappings();
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** G1 takes old regions from the start of the heap, and young ones from its end. */
  private static void followG1Heap() throws Throwable {
    LongSummaryStatistics addresses = readHeapAddresses();
    long lower = addresses.getMin();
    long upper = addresses.getMax();
    while (lower < upper) {
      long lowerTarget = addresses.getMin() + readPeakBytes(/* isOld= */ true) + LEAD_BYTES;
      long upperTarget = addresses.getMax() - readPeakBytes(/* isOld= */ false) - LEAD_BYTES;
      boolean advancesLower = lower < lowerTarget && populateChunk(lower);
      boolean advancesUpper = upper > upperTarget && populateChunk(upper - CHUNK_BYTES);
      lower += advancesLower ? CHUNK_BYTES : 0;
      upper -= advancesUpper ? CHUNK_BYTES : 0;
      Thread.sleep(advancesLower || advancesUpper ? Duration.ZERO : POLL_INTERVAL);
    }
  }

  /** Returns the addresses in the report of {@code jcmd GC.heap_info}; ZGC reports none. */
  static LongSummaryStatistics readHeapAddresses() throws JMException {
    ObjectName commands = new ObjectName("com.sun.management:type=DiagnosticCommand");
    Object report =
        ManagementFactory.getPlatformMBeanServer().invoke(commands, "gcHeapInfo", null, null);
    return ADDRESS
        .matcher(report.toString())
        .results()
        .mapToLong(match -> Long.decode(match.group()))
        .summaryStatistics();
  }

  /** Of the heap's pools, only the old generation supports a usage threshold. */
  private static long readPeakBytes(boolean isOld) {
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getType() == MemoryType.HEAP)
        .filter(pool -> pool.isUsageThresholdSupported() == isOld)
        .mapToLong(pool -> pool.getPeakUsage().getUsed())
        .sum();
  }

  /** Returns false if the memory at {@code address} is not committed. */
  static boolean populateChunk(long address) throws Throwable {
    return (int) Native.MADVISE.invokeExact(address, CHUNK_BYTES, MADV_POPULATE_WRITE) == 0;
  }

  /** Faults a chunk in as one huge page, if the kernel has one available. */
  static void collapseChunk(long address) throws Throwable {
    var _ = (int) Native.MADVISE.invokeExact(address, CHUNK_BYTES, MADV_COLLAPSE);
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  /** Linked on first use, which happens only on Linux. */
  private static final class Native {
    @SuppressWarnings("restricted") // The launchers enable native access.
    static final MethodHandle MADVISE =
        Linker.nativeLinker()
            .downcallHandle(
                Linker.nativeLinker().defaultLookup().findOrThrow("madvise"),
                FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
  }
}
