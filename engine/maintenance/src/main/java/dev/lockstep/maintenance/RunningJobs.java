package dev.lockstep.maintenance;

import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.schema.TableName;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The maintenance steps in progress on this node, for operators to list. Thread-safe. */
public final class RunningJobs {
  /** One step on one table. It is listed until it is closed. */
  public final class Job implements AutoCloseable {
    public final String kind;
    public final TableName table;
    public final int inputFileCount;
    public final long inputBytes;
    private final long startNanos = MonotonicClock.SYSTEM.getNanos();

    private Job(String kind, TableName table, int inputFileCount, long inputBytes) {
      this.kind = kind;
      this.table = table;
      this.inputFileCount = inputFileCount;
      this.inputBytes = inputBytes;
    }

    public Duration getElapsedTime() {
      return MonotonicClock.SYSTEM.getElapsedSince(startNanos);
    }

    @Override
    public void close() {
      jobs.remove(this);
    }
  }

  private final Set<Job> jobs = ConcurrentHashMap.newKeySet();

  public Job startJob(String kind, TableName table, int inputFileCount, long inputBytes) {
    Job job = new Job(kind, table, inputFileCount, inputBytes);
    jobs.add(job);
    return job;
  }

  public List<Job> listJobs() {
    return List.copyOf(jobs);
  }
}
