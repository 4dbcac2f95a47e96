package dev.lockstep.server;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.VMOption;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Keeps ZGC's heap near the size of the live data, and in huge pages. See journal/heap-growth.md.
 *
 * <p>By default ZGC answers a burst of allocation by growing to its limit. The page faults then
 * slow the requests and the collector just when the node has the least CPU time to spare.
 */
final class ZgcHeap {
  private static final String SOFT_LIMIT_OPTION = "SoftMaxHeapSize";
  private static final String OLD_POOL_NAME = "ZGC Old Generation";

  /** Less headroom would make collections more frequent, so more objects would survive them. */
  private static final int HEADROOM_DIVISOR = 3;

  private static final long MIN_HEADROOM_BYTES = 2L << 30;

  private static final Pattern HEAP_MAPPING =
      Pattern.compile("(\\p{XDigit}+)-(\\p{XDigit}+) rw-s .*/memfd:java_heap.*");

  private final MemoryPoolMXBean oldPool =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getName().equals(OLD_POOL_NAME))
          .findAny()
          .orElseThrow();
  private final GarbageCollectorMXBean majorCollector =
      ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class).stream()
          .filter(collector -> collector.getName().equals("ZGC Major Cycles"))
          .findAny()
          .orElseThrow();
  private RangeSet<Long> knownMappings = TreeRangeSet.create();
  private long knownCommittedBytes;

  static boolean isInUse() {
    return Boolean.parseBoolean(getDiagnostics().getVMOption("UseZGC").getValue());
  }

  /** Sets the size below which ZGC tries to stay, unless the operator has set it. */
  void updateSoftLimit() {
    if (Set.of(VMOption.Origin.DEFAULT, VMOption.Origin.ERGONOMIC, VMOption.Origin.MANAGEMENT)
        .contains(getDiagnostics().getVMOption(SOFT_LIMIT_OPTION).getOrigin())) {
      long limitBytes =
          computeSoftLimit(
              readLiveBytes(), oldPool.getUsage().getUsed(), Runtime.getRuntime().maxMemory());
      getDiagnostics().setVMOption(SOFT_LIMIT_OPTION, Long.toString(limitBytes));
    }
  }

  /**
   * Promotions since the last major collection use up to half of the headroom, which makes ZGC
   * start the next one.
   */
  static long computeSoftLimit(long liveBytes, long oldBytes, long maxBytes) {
    long headroomBytes =
        Math.max(liveBytes, Math.max(MIN_HEADROOM_BYTES, maxBytes / HEADROOM_DIVISOR));
    return Math.min(maxBytes, Math.max(liveBytes + headroomBytes, oldBytes + headroomBytes / 2));
  }

  private long readLiveBytes() {
    GcInfo collection = majorCollector.getLastGcInfo();
    return collection == null
        ? 0
        : requireNonNull(collection.getMemoryUsageAfterGc().get(OLD_POOL_NAME)).getUsed();
  }

  /**
   * Moves what ZGC has mapped since the last call into huge pages. The heap is shared memory, for
   * which Linux by default ignores {@code -XX:+UseTransparentHugePages}.
   */
  void collapseNewMappings() throws Throwable {

    long committedBytes = Runtime.getRuntime().totalMemory();
    if (committedBytes == knownCommittedBytes) {
      return;
    }
    knownCommittedBytes = committedBytes;
    RangeSet<Long> mappings = readMappings();
    RangeSet<Long> newMappings = TreeRangeSet.create(mappings);
    newMappings.removeAll(knownMappings);
    for (Range<Long> range : newMappings.asRanges()) {
      for (long address = range.lowerEndpoint();
          address < range.upperEndpoint();
          address += HeapPrefault.CHUNK_BYTES) {
        HeapPrefault.collapseChunk(address);
      }
    }
    knownMappings = mappings;
  }

  static RangeSet<Long> readMappings() throws IOException {
    RangeSet<Long> mappings = TreeRangeSet.create();
    for (String line :
        Files.readAllLines(Path.of("/proc/self/maps"), StandardCharsets.ISO_8859_1)) {
      Matcher matcher = HEAP_MAPPING.matcher(line);
      if (matcher.matches()) {
        mappings.add(
            Range.closedOpen(
                Long.parseLong(requireNonNull(matcher.group(1)), 16),
                Long.parseLong(requireNonNull(matcher.group(2)), 16)));
      }
    }
    return mappings;
  }

  private static HotSpotDiagnosticMXBean getDiagnostics() {
    return requireNonNull(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class));
  }
}
