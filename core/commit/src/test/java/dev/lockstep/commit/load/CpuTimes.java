package dev.lockstep.commit.load;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Arrays;

/** The CPU time of this process and of the sequencer's two loops, and the collector's pauses. */
record CpuTimes(long processNanos, long serialNanos, long publisherNanos, long pauseNanos) {
  static CpuTimes read() {
    long pauseMillis =
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .filter(collector -> !collector.getName().endsWith("Cycles"))
            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
            .sum();
    return new CpuTimes(
        ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos(),
        readThreadNanos("runBatches"),
        readThreadNanos("runPublications"),
        Duration.ofMillis(pauseMillis).toNanos());
  }

  CpuTimes subtract(CpuTimes earlier) {
    return new CpuTimes(
        processNanos - earlier.processNanos,
        serialNanos - earlier.serialNanos,
        publisherNanos - earlier.publisherNanos,
        pauseNanos - earlier.pauseNanos);
  }

  private static long readThreadNanos(String methodName) {
    return Thread.getAllStackTraces().entrySet().stream()
        .filter(
            thread ->
                Arrays.stream(thread.getValue())
                    .anyMatch(frame -> frame.getMethodName().equals(methodName)))
        .mapToLong(
            thread ->
                ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.getKey().threadId()))
        .sum();
  }
}
