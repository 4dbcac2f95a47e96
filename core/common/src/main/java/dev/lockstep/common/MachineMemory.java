package dev.lockstep.common;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import com.sun.management.VMOption;
import java.lang.management.ManagementFactory;

/**
 * Divides a machine between a node's heap, the JVM, and the native memory that resident tables and
 * DuckDB share. DuckDB is rarely used, so the tables have its part until it grows. See
 * journal/node-memory.md.
 */
public record MachineMemory(long physicalBytes, long heapBytes) {
  public static final MachineMemory CURRENT =
      new MachineMemory(readPhysicalBytes(), Runtime.getRuntime().maxMemory());

  /** For the operating system, and the JVM's classes, code, threads and network buffers. */
  private static final long FIXED_BYTES = 512 << 20;

  /** The collector's tables take a 24th of the heap, and the cache of small files a twelfth. */
  private static final int HEAP_BYTES_PER_NATIVE_BYTE = 8;

  /** DuckDB may grow by this much before the tables have made room. */
  private static final long HEADROOM_BYTES = 192 << 20;

  /** Returns what resident tables and DuckDB's processes may use together. */
  public long getSharedBytes() {
    return Math.max(
        0, physicalBytes - FIXED_BYTES - heapBytes - heapBytes / HEAP_BYTES_PER_NATIVE_BYTE);
  }

  /**
   * Returns the capacity of resident tables while DuckDB's processes have {@code duckDbBytes}. It
   * is at most the heap, since a small heap suggests that other nodes share the machine.
   */
  public long computeResidentBytes(long duckDbBytes) {
    return Math.clamp(getSharedBytes() - duckDbBytes - HEADROOM_BYTES, 0, heapBytes);
  }

  /** Returns the memory of the machine or its container, unless {@code -XX:MaxRAM} is less. */
  private static long readPhysicalBytes() {
    long machineBytes =
        ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getTotalMemorySize();
    VMOption limit =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class).getVMOption("MaxRAM");
    return limit.getOrigin() == VMOption.Origin.VM_CREATION
        ? Math.min(machineBytes, Long.parseLong(limit.getValue()))
        : machineBytes;
  }
}
