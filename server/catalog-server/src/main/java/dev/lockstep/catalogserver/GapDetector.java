package dev.lockstep.catalogserver;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import org.apache.zookeeper.server.util.ZxidUtils;

/**
 * Checks that a replay skips no transaction. ZooKeeper's replay continues with the next log after a
 * truncated one, and with an older snapshot after a damaged one, so it can reach the last zxid with
 * a tree that no other member has.
 */
final class GapDetector {
  private static final int LOG_HEADER_BYTES = 16;
  private static final byte END_OF_RECORD = 'B';

  private final NavigableSet<Long> snapshotZxids;
  private final NavigableMap<Long, Path> logsByFirstZxid;
  private final EpochLinks links;

  private long previousZxid;

  /** {@code snapshotZxids} are those of all snapshot files, readable or not. */
  GapDetector(
      NavigableSet<Long> snapshotZxids,
      NavigableMap<Long, Path> logsByFirstZxid,
      EpochLinks links) {
    this.links = links;
    this.snapshotZxids = snapshotZxids;
    this.logsByFirstZxid = logsByFirstZxid;
  }

  /**
   * Throws {@link IllegalStateException} unless {@code zxid} follows the transactions before it,
   * which start after the snapshot at {@code loadedZxid}.
   */
  void checkTransaction(long loadedZxid, long zxid) {
    previousZxid = Math.max(previousZxid, loadedZxid);
    if (zxid > previousZxid + 1
        && (!isNextEpochStart(zxid)
            || previousZxid < links.readPreviousZxid(zxid)
            || followsTruncatedLog(zxid))) {
      throw new IllegalStateException(
          "the transaction logs have a gap between zxid=0x%x and zxid=0x%x"
              .formatted(previousZxid, zxid));
    }
    previousZxid = Math.max(previousZxid, zxid);
  }

  /**
   * Zxids do not show where an epoch ended, but a snapshot in between may be the only record of its
   * last transactions. One at counter 0 of an epoch without transactions adds nothing to the logs.
   */
  private boolean isNextEpochStart(long zxid) {
    return ZxidUtils.getCounterFromZxid(zxid) == 1
        && snapshotZxids.subSet(previousZxid, false, zxid, false).stream()
            .allMatch(skipped -> ZxidUtils.getCounterFromZxid(skipped) == 0 && skipped != zxid - 1);
  }

  private boolean followsTruncatedLog(long zxid) {
    Map.Entry<Long, Path> previousLog = logsByFirstZxid.lowerEntry(zxid);
    return logsByFirstZxid.containsKey(zxid)
        && previousLog != null
        && endsInsideRecord(previousLog.getValue());
  }

  /**
   * A log is preallocated, so zeros follow a record that a crash has torn. ZooKeeper's own
   * truncation ends between two records.
   */
  private static boolean endsInsideRecord(Path log) {
    try (var input = new DataInputStream(new BufferedInputStream(Files.newInputStream(log)))) {
      input.skipNBytes(LOG_HEADER_BYTES);
      // A record is a checksum, a length, the transaction and an end marker.
      while (input.read() >= 0) {
        input.skipNBytes(Long.BYTES - 1);
        input.skipNBytes(input.readInt());
        if (input.readByte() != END_OF_RECORD) {
          break;
        }
      }
      return false;
    } catch (EOFException _) {
      return true;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
