package dev.lockstep.commit.witness;

import dev.lockstep.commit.proto.WitnessResponse;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.warehouse.RootLowerBound;
import dev.lockstep.format.root.RootPointer;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a restarted witness out of a read's majority until it has been compared with the store.
 * That happens in the background, so reads do not wait while the other witnesses form a majority.
 * Thread-safe.
 */
final class WitnessAdmission {
  private static final Logger LOG = LoggerFactory.getLogger(WitnessAdmission.class);

  private final RootLowerBound lowerBound;
  private final Scheduler scheduler;
  private final Set<Long> pendingStartIds = ConcurrentHashMap.newKeySet();

  WitnessAdmission(RootLowerBound lowerBound, Scheduler scheduler) {
    this.lowerBound = lowerBound;
    this.scheduler = scheduler;
  }

  /** Returns whether {@code response} counts in a read, and starts the comparison if not. */
  boolean admitResponse(WitnessResponse response) {
    if (lowerBound.isChecked(response.getStartId())) {
      return true;
    }
    if (pendingStartIds.add(response.getStartId())) {
      scheduler.execute(() -> checkWitness(response));
    }
    return false;
  }

  private void checkWitness(WitnessResponse response) {
    try {
      lowerBound.checkSource(response.getStartId(), RootPointer.fromBytes(response.getPointer()));
    } catch (RuntimeException e) {
      LOG.debug("cannot compare a witness with the store", e);
      pendingStartIds.remove(response.getStartId());
    }
  }
}
