package dev.lockstep.maintenance;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** Counters of this node's maintenance since it started. Thread-safe. */
public final class MaintenanceMetrics {
  public final RunningJobs jobs = new RunningJobs();
  public final LongAdder compactionCount = new LongAdder();
  public final LongAdder compactedEntryCount = new LongAdder();
  public final LongAdder compactionBytesWritten = new LongAdder();
  public final LongAdder deletionVectorCount = new LongAdder();
  public final LongAdder sealStepCount = new LongAdder();
  public final LongAdder tierMergeCount = new LongAdder();
  public final LongAdder delegatedMergeCount = new LongAdder();
  public final LongAdder outlierFileCount = new LongAdder();
  public final LongAdder adoptionCount = new LongAdder();
  public final LongAdder checkpointCount = new LongAdder();
  public final LongAdder deletedObjectCount = new LongAdder();
  public final LongAdder deletedOrphanCount = new LongAdder();
  public final LongAdder failureCount = new LongAdder();

  /** The entries that await compaction, in the datasets that this node compacts. */
  public final AtomicLong backlog = new AtomicLong();

  /** The tables with a file whose last compaction on this node failed. */
  public final AtomicLong failingTableCount = new AtomicLong();

  /** The objects in the ledger. Only the collector sets it. */
  public final AtomicLong ledgerObjectCount = new AtomicLong();
}
