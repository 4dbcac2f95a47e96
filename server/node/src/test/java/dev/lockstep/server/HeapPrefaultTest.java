package dev.lockstep.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.LongSummaryStatistics;
import javax.management.JMException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class HeapPrefaultTest {
  @Test
  void findsARangeAsLargeAsTheHeap() throws JMException {
    LongSummaryStatistics addresses = HeapPrefault.readHeapAddresses();

    Runtime runtime = Runtime.getRuntime();
    assertThat(addresses.getMax() - addresses.getMin())
        .isBetween(runtime.totalMemory(), runtime.maxMemory() * 5 / 4);
  }

  @Test
  void leavesTheContentOfPagesUnchanged() throws Throwable {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment segment = arena.allocate(2 << 20, 1 << 20).fill((byte) 7);

      assertThat(HeapPrefault.populateChunk(segment.address())).isTrue();
      assertThat(segment.toArray(ValueLayout.JAVA_BYTE)).containsOnly(7);
    }
  }
}
