package dev.lockstep.server;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Queues;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.Empty;
import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.cluster.membership.Member;
import dev.lockstep.cluster.membership.Membership;
import dev.lockstep.cluster.rpc.RpcClient;
import dev.lockstep.cluster.rpc.RpcMethod;
import dev.lockstep.cluster.rpc.RpcServer;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Spreads the idempotent tasks of a long job over all maintenance nodes. Thread-safe. */
public final class ClusterTasks {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterTasks.class);

  /** One task can read while the other commits. */
  private static final int TASKS_PER_NODE = 2;

  private static final Duration TASK_TIMEOUT = Duration.ofMinutes(30);
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** Longer than a failover of the sequencer and the lease of a dead node's intent together. */
  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(2);

  private record Completion<Q, R>(
      Q task, String address, @Nullable R result, @Nullable RuntimeException failure) {}

  private final Membership membership;
  private final RpcServer rpcServer;
  private final RpcClient rpcClient;

  ClusterTasks(Membership membership, RpcServer rpcServer, RpcClient rpcClient) {
    this.membership = membership;
    this.rpcServer = rpcServer;
    this.rpcClient = rpcClient;
  }

  public <Q, R> void registerHandler(RpcMethod<Q, R> method, Function<Q, R> handler) {
    rpcServer.registerMethod(method, handler);
  }

  /**
   * Blocks until each of {@code tasks} has succeeded on some node. A task may run more than once,
   * also concurrently and after this method has thrown.
   *
   * @param listener gets the unfinished tasks every second. It stops the job by throwing.
   */
  public <Q> void runTasks(RpcMethod<Q, Empty> method, List<Q> tasks, Consumer<Set<Q>> listener) {
    runTasks(method, tasks, (_, _) -> {}, listener);
  }

  /** Also gives each task and its first result to {@code resultListener}, on the calling thread. */
  public <Q, R> void runTasks(
      RpcMethod<Q, R> method,
      List<Q> tasks,
      BiConsumer<Q, R> resultListener,
      Consumer<Set<Q>> listener) {
    Set<Q> unfinished = Sets.newIdentityHashSet();
    unfinished.addAll(tasks);
    Deque<Q> queued = new ArrayDeque<>(tasks);
    Multiset<String> runningByAddress = HashMultiset.create();
    IdentityHashMap<Q, Long> firstFailureNanos = new IdentityHashMap<>();
    BlockingQueue<Completion<Q, R>> completions = new LinkedBlockingQueue<>();
    MonotonicClock clock = MonotonicClock.SYSTEM;
    long reportedAtNanos = clock.getNanos();
    while (!unfinished.isEmpty()) {
      List<String> addresses = listWorkerAddresses();
      for (int slot = 0; slot < TASKS_PER_NODE; slot++) {
        for (String address : addresses) {
          if (!queued.isEmpty() && runningByAddress.count(address) <= slot) {
            runningByAddress.add(address);
            Q task = queued.removeFirst();
            Futures.VIRTUAL_THREADS.execute(() -> completions.add(runTask(method, task, address)));
          }
        }
      }
      List<Completion<Q, R>> completed = new ArrayList<>();
      Queues.drainUninterruptibly(completions, completed, 1, POLL_INTERVAL);
      for (Completion<Q, R> completion : completed) {
        runningByAddress.remove(completion.address());
        RuntimeException failure = completion.failure();
        if (failure == null) {
          unfinished.remove(completion.task());
          resultListener.accept(completion.task(), requireNonNull(completion.result()));
        } else if (isRetryable(failure)
            && !clock.hasElapsed(
                firstFailureNanos.computeIfAbsent(completion.task(), _ -> clock.getNanos()),
                RETRY_TIMEOUT)) {
          queued.addFirst(completion.task());
        } else {
          throw failure;
        }
      }
      if (clock.hasElapsed(reportedAtNanos, POLL_INTERVAL)) {
        reportedAtNanos = clock.getNanos();
        listener.accept(unfinished);
      }
    }
  }

  private static boolean isRetryable(RuntimeException failure) {
    return failure instanceof LockstepException error && error.getCode().isRetryable();
  }

  private <Q, R> Completion<Q, R> runTask(RpcMethod<Q, R> method, Q task, String address) {
    try {
      R result = rpcClient.call(address, method, task, TASK_TIMEOUT, SILENCE_TIMEOUT);
      return new Completion<>(task, address, result, null);
    } catch (RuntimeException e) {
      if (isRetryable(e)) {
        LOG.info("a task has failed at rpcAddress={}: {}", address, e.getMessage());
        // Meanwhile the node keeps its slot, so a node that fails at once takes few tasks.
        Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      }
      return new Completion<>(task, address, null, e);
    }
  }

  /** Returns this node if no maintenance node answers. */
  private List<String> listWorkerAddresses() {
    List<String> addresses =
        membership.getView().getMembers().stream()
            .filter(member -> member.duties().contains(Duty.MAINTENANCE))
            .map(Member::rpcAddress)
            .filter(this::isResponsive)
            .toList();
    return addresses.isEmpty() ? List.of(membership.getSelf().rpcAddress()) : addresses;
  }

  private boolean isResponsive(String address) {
    rpcClient.keepConnected(address);
    return rpcClient.isResponsive(address, SILENCE_TIMEOUT);
  }
}
