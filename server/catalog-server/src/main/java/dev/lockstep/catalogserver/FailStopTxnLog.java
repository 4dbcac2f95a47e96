package dev.lockstep.catalogserver;

import java.io.File;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.util.ZxidUtils;

/**
 * A transaction log that accepts no write after its first failed one. A failure can leave a partial
 * record, at which every replay stops. ZooKeeper itself would append after that record, and
 * acknowledge transactions that a restart loses. It also writes the {@link EpochLinks}.
 */
final class FailStopTxnLog extends FileTxnSnapLog {
  private interface Write {
    boolean run() throws IOException;
  }

  private final CompletableFuture<Throwable> failure;

  /** A transaction that every complete replay of this disk includes, or 0. */
  private volatile long lastZxid;

  /** Opens the directories of {@code log}, and completes {@code failure} at the first error. */
  FailStopTxnLog(FileTxnSnapLog log, CompletableFuture<Throwable> failure) throws IOException {
    super(log.getDataLogDir().getParentFile(), log.getSnapDir().getParentFile());
    this.failure = failure;
  }

  @Override
  public boolean append(Request request) throws IOException {
    return runWrite(
        () -> {
          // A request without a header is not logged.
          if (request.getHdr() != null) {
            linkTransaction(request.getHdr().getZxid());
          }
          return super.append(request);
        });
  }

  /** Also runs after a leader has truncated the log. */
  @Override
  public long restore(DataTree tree, Map<Long, Integer> sessions, PlayBackListener listener)
      throws IOException {
    long restoredZxid = super.restore(tree, sessions, listener);
    // Counter 0 names a snapshot at the start of an epoch, which no replay of logs would reach.
    lastZxid =
        restoredZxid > 0 && ZxidUtils.getCounterFromZxid(restoredZxid) > 0 ? restoredZxid : 0;
    return restoredZxid;
  }

  @Override
  public void commit() throws IOException {
    var _ =
        runWrite(
            () -> {
              super.commit();
              return true;
            });
  }

  @Override
  public void rollLog() throws IOException {
    var _ =
        runWrite(
            () -> {
              super.rollLog();
              return true;
            });
  }

  /**
   * Always syncs the snapshot and renames it into place. Otherwise a purge could delete the last
   * durable snapshot, and a failed write could destroy one of the same zxid.
   */
  @Override
  public File save(DataTree tree, ConcurrentHashMap<Long, Integer> sessions, boolean syncSnap)
      throws IOException {
    File snapshot = super.save(tree, sessions, /* syncSnap= */ true);
    HistoryFiles.syncPath(getSnapDir().toPath());
    return snapshot;
  }

  @Override
  public void close() throws IOException {
    // Closing flushes the buffer, of which a failed write may already have stored a prefix.
    if (!failure.isDone()) {
      super.close();
    }
  }

  private void linkTransaction(long zxid) throws IOException {
    if (ZxidUtils.getCounterFromZxid(zxid) == 1) {
      new EpochLinks(getDataLogDir().toPath()).writeLink(lastZxid, zxid);
    }
    lastZxid = zxid;
  }

  private synchronized boolean runWrite(Write write) throws IOException {
    if (failure.isDone()) {
      throw new IOException("an earlier write to the transaction log failed", failure.resultNow());
    }
    try {
      return write.run();
    } catch (IOException | RuntimeException | Error e) {
      failure.complete(e);
      throw e;
    }
  }
}
