package dev.lockstep.query;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lockstep.common.TenantShare;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.query.fragment.FragmentCluster;
import dev.lockstep.query.live.LiveRows;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a statement reads and on whose behalf. Statements that share a context read one version.
 *
 * @param defaultDataset resolves unqualified table names
 * @param timeout per statement, including the time that the caller takes to read the result; null
 *     for the engine's default
 * @param localFiles the content of files that are not in the object store yet, or were already
 *     fetched
 * @param yieldPoint the scheduler's part of {@link #runCheckpoint}
 * @param tenantShare what the statement's memory and its use of DuckDB count against
 * @param now the value of {@code now()}; if null, each statement reads the clock once
 * @param fragmentCluster the nodes that share large aggregations; null to run them here
 */
public record QueryContext(
    Snapshot snapshot,
    AccessPolicy accessPolicy,
    @Nullable String defaultDataset,
    @Nullable Duration timeout,
    Cancellation cancellation,
    Function<FileLocation, Optional<ByteBuffer>> localFiles,
    Runnable yieldPoint,
    TenantShare tenantShare,
    LiveRows liveRows,
    @Nullable Instant now,
    @Nullable FragmentCluster fragmentCluster) {

  public static QueryContext of(Snapshot snapshot, AccessPolicy accessPolicy) {
    return builder(snapshot, accessPolicy).build();
  }

  public static Builder builder(Snapshot snapshot, AccessPolicy accessPolicy) {
    return new Builder(snapshot, accessPolicy);
  }

  public Builder toBuilder() {
    return builder(snapshot, accessPolicy)
        .setDefaultDataset(defaultDataset)
        .setTimeout(timeout)
        .setCancellation(cancellation)
        .setLocalFiles(localFiles)
        .setScheduling(tenantShare, yieldPoint)
        .setLiveRows(liveRows)
        .setNow(now)
        .setFragmentCluster(fragmentCluster);
  }

  /**
   * Lets other work run if the statement has used its quantum, and throws if it is cancelled. Call
   * it between batches and after blocking waits, without holding a lock. It usually costs one read
   * of the clock.
   */
  public void runCheckpoint() {
    cancellation.checkActive();
    yieldPoint.run();
  }

  /** Has no setter for the access policy, so a copy keeps the rights of its original. */
  public static final class Builder {
    private Snapshot snapshot;
    private final AccessPolicy accessPolicy;
    private @Nullable String defaultDataset;
    private @Nullable Duration timeout;
    private Cancellation cancellation = new Cancellation();
    private Function<FileLocation, Optional<ByteBuffer>> localFiles = _ -> Optional.empty();
    private Runnable yieldPoint = () -> {};
    private TenantShare tenantShare = TenantShare.UNATTRIBUTED;
    private LiveRows liveRows = LiveRows.UNAVAILABLE;
    private @Nullable Instant now;
    private @Nullable FragmentCluster fragmentCluster;

    private Builder(Snapshot snapshot, AccessPolicy accessPolicy) {
      this.snapshot = snapshot;
      this.accessPolicy = accessPolicy;
    }

    @CanIgnoreReturnValue
    public Builder setSnapshot(Snapshot snapshot) {
      this.snapshot = snapshot;
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setDefaultDataset(@Nullable String defaultDataset) {
      this.defaultDataset = defaultDataset;
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setTimeout(@Nullable Duration timeout) {
      this.timeout = timeout;
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setCancellation(Cancellation cancellation) {
      this.cancellation = cancellation;
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setLocalFiles(Function<FileLocation, Optional<ByteBuffer>> localFiles) {
      this.localFiles = localFiles;
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setScheduling(TenantShare tenantShare, Runnable yieldPoint) {
      this.tenantShare = tenantShare;
      this.yieldPoint = yieldPoint;
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setLiveRows(LiveRows liveRows) {
      this.liveRows = liveRows;
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setNow(@Nullable Instant now) {
      this.now = now;
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setFragmentCluster(@Nullable FragmentCluster fragmentCluster) {
      this.fragmentCluster = fragmentCluster;
      return this;
    }

    public QueryContext build() {
      return new QueryContext(
          snapshot,
          accessPolicy,
          defaultDataset,
          timeout,
          cancellation,
          localFiles,
          yieldPoint,
          tenantShare,
          liveRows,
          now,
          fragmentCluster);
    }
  }
}
