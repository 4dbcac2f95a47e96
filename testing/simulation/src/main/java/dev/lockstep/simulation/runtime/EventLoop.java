package dev.lockstep.simulation.runtime;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Simulated time and the order of all events. Exactly one thread runs at any moment: the loop or
 * one {@link Task}. A run is therefore a function of the seed alone.
 */
public final class EventLoop implements AutoCloseable {
  private record Event(long nanos, long order, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return nanos != other.nanos
          ? Long.compare(nanos, other.nanos)
          : Long.compare(order, other.order);
    }
  }

  private static final long MAX_SCHEDULING_DELAY_NANOS = 200_000;

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final Set<Task> liveTasks = new LinkedHashSet<>();
  private final RandomGenerator random;

  private long nanos;
  private long scheduledCount;
  private long eventCount;
  private @Nullable Task runningTask;
  private @Nullable Throwable failure;

  public EventLoop(long seed) {
    // Random's first values are similar for similar seeds, so the seed is mixed first.
    this.random = new Random(new SplittableRandom(seed).nextLong());
  }

  public long getNanos() {
    return nanos;
  }

  public long getEventCount() {
    return eventCount;
  }

  public RandomGenerator getRandom() {
    return random;
  }

  /** Runs {@code action}, which must not block, on the loop after {@code delay}. */
  public void scheduleEvent(Duration delay, Runnable action) {
    checkArgument(!delay.isNegative(), "delay=%s is negative", delay);
    events.add(new Event(nanos + delay.toNanos(), scheduledCount++, action));
  }

  /**
   * Runs events until {@code result} is done, and {@code invariantCheck} after each of them.
   *
   * @throws AssertionError if a task fails or {@code timeout} of simulated time passes
   */
  public void runUntilDone(CompletableFuture<?> result, Duration timeout, Runnable invariantCheck) {
    long deadlineNanos = nanos + timeout.toNanos();
    while (!result.isDone()) {
      Event event = events.poll();
      if (event == null || event.nanos() > deadlineNanos) {
        throw new AssertionError("the run did not finish within timeout=" + timeout);
      }
      nanos = event.nanos();
      eventCount++;
      event.action().run();
      if (failure != null) {
        throw failure instanceof AssertionError error ? error : new AssertionError(failure);
      }
      invariantCheck.run();
    }
  }

  /** Unwinds the threads of all tasks that are still blocked. */
  @Override
  public void close() {
    while (!liveTasks.isEmpty()) {
      for (Task task : List.copyOf(liveTasks)) {
        task.getProcess().killProcess();
        runTask(task);
      }
    }
  }

  void startTask(SimulatedProcess process, Runnable body) {
    Task task = new Task(process, body, error -> failure = error);
    liveTasks.add(task);
    scheduleResume(task, task.getWaitCount(), drawSchedulingDelay());
  }

  /** Blocks the running task until {@code future} is done or {@code timeout} passes. */
  void suspendRunningTask(CompletableFuture<?> future, Duration timeout) {
    Task task = runningTask;
    if (task == null) {
      throw new IllegalStateException("only a task can block, not an event");
    }
    task.getProcess().checkAlive();
    long waitCount = task.getWaitCount();
    scheduleResume(task, waitCount, timeout);
    var _ = future.whenComplete((_, _) -> scheduleResume(task, waitCount, drawSchedulingDelay()));
    task.suspendTask();
    task.getProcess().checkAlive();
  }

  private void scheduleResume(Task task, long waitCount, Duration delay) {
    if (task.getWaitCount() == waitCount) {
      scheduleEvent(delay, () -> resumeTask(task, waitCount));
    }
  }

  private void resumeTask(Task task, long waitCount) {
    Duration remainingPause = task.getProcess().getRemainingPause();
    if (remainingPause.isPositive()) {
      scheduleResume(task, waitCount, remainingPause.plus(drawSchedulingDelay()));
    } else if (task.getWaitCount() == waitCount) {
      runTask(task);
    }
  }

  private void runTask(Task task) {
    runningTask = task;
    boolean hasFinished = task.runUntilBlocked();
    runningTask = null;
    if (hasFinished) {
      liveTasks.remove(task);
    }
  }

  /** Varies the order of tasks that become runnable together. */
  private Duration drawSchedulingDelay() {
    return Duration.ofNanos(random.nextLong(MAX_SCHEDULING_DELAY_NANOS));
  }
}
