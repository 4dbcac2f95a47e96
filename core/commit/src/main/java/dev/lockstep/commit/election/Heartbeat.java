package dev.lockstep.commit.election;

import com.google.protobuf.ByteString;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Entry;
import dev.lockstep.catalog.Operation;
import dev.lockstep.catalog.TransactionResult.Rejected;
import dev.lockstep.common.LockstepException;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The catalog entry that the holder of a lease rewrites to show that it is alive. */
public final class Heartbeat {
  public static final Duration INTERVAL = Duration.ofMillis(250);

  static final String PATH = "/heartbeat";
  static final ByteString ALIVE = ByteString.copyFromUtf8("alive");
  static final ByteString RELEASED = ByteString.copyFromUtf8("released");

  private static final Logger LOG = LoggerFactory.getLogger(Heartbeat.class);

  private final Catalog catalog;
  private final Lease lease;

  public Heartbeat(Catalog catalog, Lease lease) {
    this.catalog = catalog;
    this.lease = lease;
  }

  /** Writes one heartbeat, and returns false if the lease is known to have been replaced. */
  public boolean writeHeartbeat() {
    return writeValue(ALIVE);
  }

  /** Lets a standby take over without waiting for the timeout. */
  public void releaseLease() {
    writeValue(RELEASED);
  }

  private boolean writeValue(ByteString value) {
    try {
      // A stale revision only costs this heartbeat.
      Optional<Entry> entry = catalog.readStale(PATH);
      return entry.isEmpty()
          || !(catalog.transact(
                      lease.createFence(),
                      new Operation.Update(PATH, entry.get().revision(), value))
                  instanceof Rejected rejected
              && rejected.operationIndex() == 0);
    } catch (LockstepException e) {
      LOG.debug("heartbeat failed: epoch={}", lease.epoch(), e);
      return true;
    }
  }
}
