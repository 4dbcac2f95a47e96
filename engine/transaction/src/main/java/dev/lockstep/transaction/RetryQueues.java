package dev.lockstep.transaction;

import com.google.common.util.concurrent.Striped;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.commit.runtime.Deadline;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/**
 * Runs this node's re-executions on one table in arrival order. Of N statements that contend for a
 * row only one can win each round, so running them together would cost N² attempts. The queues only
 * save work: correctness never depends on them.
 */
final class RetryQueues {
  private static final int STRIPE_COUNT = 1_024;

  private final Striped<Lock> locks = Striped.custom(STRIPE_COUNT, () -> new ReentrantLock(true));

  /** Runs {@code task} once it is first in all queues, or at {@code deadline}. */
  <T> T runInOrder(Collection<Long> tableIds, Deadline deadline, Supplier<T> task) {
    List<Lock> heldLocks = new ArrayList<>();
    try {
      // bulkGet orders the locks, which rules out a deadlock.
      for (Lock lock : locks.bulkGet(tableIds)) {
        if (tryLock(lock, deadline)) {
          heldLocks.add(lock);
        }
      }
      return task.get();
    } finally {
      heldLocks.forEach(Lock::unlock);
    }
  }

  /** A lock waits on the system's clock, and {@code deadline} may have another. */
  private static boolean tryLock(Lock lock, Deadline deadline) {
    while (!Uninterruptibles.tryLockUninterruptibly(lock, deadline.getRemaining())) {
      if (deadline.hasPassed()) {
        return false;
      }
    }
    return true;
  }
}
