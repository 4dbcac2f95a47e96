package dev.lockstep.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class MemoryBudgetTest {
  private static final long MIB = 1 << 20;

  private final MemoryBudget budget = new MemoryBudget(1200 * MIB);

  @Test
  void givesResidentTablesWhatTheHeapAndDuckDbLeave() {
    MachineMemory smallMachine = new MachineMemory(4096 * MIB, 1536 * MIB);

    assertThat(smallMachine.computeResidentBytes(128 * MIB)).isEqualTo(1536 * MIB);
    assertThat(smallMachine.computeResidentBytes(1024 * MIB)).isEqualTo(640 * MIB);
    assertThat(smallMachine.computeResidentBytes(smallMachine.getSharedBytes())).isZero();
    assertThat(new MachineMemory(4096 * MIB, 3072 * MIB).computeResidentBytes(0)).isZero();
    assertThat(new MachineMemory(65_536 * MIB, 1024 * MIB).computeResidentBytes(2048 * MIB))
        .isEqualTo(1024 * MIB);
  }

  @Test
  void leavesAThirdOfEachQuarterToOtherActiveTenants() {
    TenantShares shares = new TenantShares(() -> 0);
    TenantShare flooding = shares.getShare("flooding");
    TenantShare other = shares.getShare("other");

    assertThat(countLeases(flooding, MIB)).isEqualTo(200);
    assertThat(countLeases(flooding, 20 * MIB)).isEqualTo(10);
    assertThat(countLeases(other, MIB)).isEqualTo(66);
    assertThat(countLeases(other, 100 * MIB)).isOne();
  }

  @Test
  void givesALoneTenantBothQuarters() {
    TenantShare tenant = new TenantShares(() -> 0).getShare("tenant");

    assertThat(countLeases(tenant, MIB)).isEqualTo(300);
    assertThat(countLeases(tenant, 20 * MIB)).isEqualTo(15);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/memory-budget-is-no-hard-bound.md",
      withExceptions = AssertionError.class)
  void grantsNoMoreThanTheCachesLeaveOfTheHeap() {
    long heapBytes = Runtime.getRuntime().maxMemory();
    MemoryBudget heapBudget = MemoryBudget.createForHeap();
    heapBudget.openLease().reserveBytes(heapBytes / 5 * 2);
    while (heapBudget.openLease().tryReserveBytes(heapBytes / 256)) {}

    long cacheBytes =
        MemoryBudget.METADATA_CACHE_BYTES
            + MemoryBudget.SEQUENCER_CACHE_BYTES
            + MemoryBudget.CONFLICT_INDEX_BYTES
            + MemoryBudget.WRITE_LOG_BYTES
            + MemoryBudget.CHANGE_HISTORY_BYTES
            + MemoryBudget.SEGMENT_CACHE_BYTES / 4;
    assertThat(heapBudget.getUsedBytes() + cacheBytes).isLessThanOrEqualTo(heapBytes);
  }

  @Test
  void windowsLeaveRoomForOtherRequests() {
    for (int index = 0; index < 87; index++) {
      budget.openLease().reserveWindow(3 * MIB);
    }

    assertThatThrownBy(() -> budget.openLease().reserveWindow(3 * MIB))
        .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);
    assertThat(countLeases(TenantShare.UNATTRIBUTED, 3 * MIB)).isEqualTo(13);
  }

  private long countLeases(TenantShare tenant, long byteCount) {
    return Stream.generate(this::openLeaseOfNewRequest)
        .takeWhile(
            lease -> {
              lease.setTenant(tenant);
              return lease.tryReserveBytes(byteCount);
            })
        .count();
  }

  @Test
  void refusesTheLargeRequestThatExceedsTheBudgetAndFreesItsBytes() {
    MemoryBudget.Lease first = openLeaseOfNewRequest();
    MemoryBudget.Lease second = openLeaseOfNewRequest();
    first.reserveBytes(200 * MIB);
    second.reserveBytes(100 * MIB);

    assertThatThrownBy(() -> second.reserveBytes(1))
        .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);
    first.reserveBytes(280 * MIB);
    assertThatThrownBy(() -> first.reserveBytes(1))
        .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED);
    assertThat(budget.getUsedBytes()).isZero();
  }

  @Test
  void admitsSmallRequestsBesideALargeOneThatHasSeveralLeases() {
    budget.openLease().reserveBytes(400 * MIB);
    budget.openUnlimitedLease().reserveBytes(500 * MIB);

    assertThat(openLeaseOfNewRequest().tryReserveBytes(10 * MIB)).isFalse();
    assertThat(
            Stream.generate(budget::openLease)
                .limit(1000)
                .filter(lease -> lease.tryReserveBytes(MIB)))
        .hasSize(300);
    assertThat(budget.openLease().tryReserveBytes(MemoryBudget.MAX_FREE_BYTES)).isTrue();
  }

  @Test
  void shrinksTheCacheWhileRequestsNeedItsMemory() {
    AtomicLong borrowedBytes = new AtomicLong();
    budget.setCacheListener(borrowedBytes::set);
    MemoryBudget.Lease lease = budget.openLease();

    lease.reserveBytes(200 * MIB);
    assertThat(borrowedBytes).hasValue(0);
    lease.reserveBytes(150 * MIB);
    assertThat(borrowedBytes).hasValue(150 * MIB);
    lease.close();
    lease.reserveBytes(300 * MIB);
    assertThat(borrowedBytes).hasValue(0);
  }

  @Test
  void admitsTheOnlyLargeRequestBesideIdleSessions() {
    MemoryBudget.Lease session = budget.openSessionLease();
    session.retainBytes(100 * MIB);

    assertThat(budget.openSessionLease().tryRetainBytes(100 * MIB)).isFalse();
    assertThat(session.tryRetainBytes(100 * MIB)).isFalse();
    assertThat(openLeaseOfNewRequest().tryReserveBytes(480 * MIB)).isTrue();
  }

  @Test
  void limitsSmallSessionLeasesAndLeavesAThirdToOtherTenants() {
    TenantShares shares = new TenantShares(() -> 0);
    TenantShare first = shares.getShare("first");
    TenantShare second = shares.getShare("second");

    assertThat(countSessionLeases(first)).isEqualTo(100);
    assertThat(countSessionLeases(second)).isEqualTo(33);
    assertThat(countSessionLeases(TenantShare.UNATTRIBUTED)).isEqualTo(17);
    assertThat(budget.openLease().tryReserveBytes(9 * MIB)).isTrue();
  }

  @Test
  void asksOnlyTheLargestSessionToDeallocateBesideOtherTenants() {
    TenantShares shares = new TenantShares(() -> 0);
    MemoryBudget.Lease large = budget.openSessionLease();
    large.setTenant(shares.getShare("first"));
    MemoryBudget.Lease small = budget.openSessionLease();
    small.setTenant(shares.getShare("second"));
    small.retainBytes(15 * MIB);
    large.retainBytes(90 * MIB);

    assertThatThrownBy(() -> large.retainBytes(MIB))
        .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED)
        .hasMessageContaining("deallocate");
    assertThatThrownBy(() -> small.retainBytes(40 * MIB))
        .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED)
        .hasMessageContaining(150 * MIB + " bytes");
    large.releaseBytes(90 * MIB);
    assertThat(small.tryRetainBytes(40 * MIB)).isTrue();
  }

  private int countSessionLeases(TenantShare tenant) {
    for (int leaseCount = 0; ; leaseCount++) {
      MemoryBudget.Lease lease = budget.openSessionLease();
      lease.setTenant(tenant);
      if (!lease.tryRetainBytes(MIB)) {
        return leaseCount;
      }
    }
  }

  @Test
  void leavesHalfOfTheSmallShareToRequestsWhenBuffersGrow() {
    assertThat(budget.openBufferLease().tryRetainBytes(150 * MIB)).isTrue();

    assertThat(budget.openBufferLease().tryRetainBytes(MIB)).isFalse();
    assertThat(budget.openLease().tryReserveBytes(9 * MIB)).isTrue();
  }

  private MemoryBudget.Lease openLeaseOfNewRequest() {
    return CompletableFuture.supplyAsync(budget::openLease, Futures.VIRTUAL_THREADS).join();
  }
}
