package dev.lockstep.benchmark.targets;

import dev.lockstep.benchmark.data.Commit;
import dev.lockstep.benchmark.data.Dataset;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Numbers the commits of one dataset and detects conflicts by tenant, for targets that have neither
 * feature. It is in memory, so it costs these targets nothing. Thread-safe.
 */
public final class DatasetVersions {
  private final ReentrantLock commitLock = new ReentrantLock(true);
  private final long[] versionByTenant;
  private long version;

  public DatasetVersions(Dataset dataset) {
    versionByTenant = new long[dataset.tenantCount()];
  }

  /** Returns the lock under which a commit is numbered and published. */
  public ReentrantLock getCommitLock() {
    return commitLock;
  }

  public synchronized long getVersion() {
    return version;
  }

  public synchronized boolean hasConflict(Commit commit) {
    long baseVersion = commit.baseVersion().orElse(Long.MAX_VALUE);
    return commit.tenants().stream().anyMatch(tenant -> versionByTenant[tenant] > baseVersion);
  }

  /** Returns the version of {@code commit}. */
  public synchronized long recordCommit(Commit commit) {
    version++;
    commit.tenants().forEach(tenant -> versionByTenant[tenant] = version);
    return version;
  }
}
