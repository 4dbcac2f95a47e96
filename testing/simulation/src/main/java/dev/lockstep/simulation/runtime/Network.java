package dev.lockstep.simulation.runtime;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.simulation.runtime.FaultInjector.Fault;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Carries every request of the simulation, and injects faults before and after its effect. */
public final class Network {
  /** The usual one-way delays to a service, and the timeout of its clients. */
  public record Link(Duration minDelay, Duration maxDelay, Duration timeout) {}

  private static final Duration MAX_LATE_DELAY = Duration.ofSeconds(20);

  private final EventLoop loop;
  private final FaultInjector faults;

  public Network(EventLoop loop, FaultInjector faults) {
    this.loop = loop;
    this.faults = faults;
  }

  /**
   * Runs {@code handler} on {@code server} and returns its result. The handler runs at most twice
   * if {@code mayDuplicate}, and otherwise at most once.
   *
   * @throws LockstepException with {@code UNAVAILABLE} on timeout; the handler may still run
   */
  public <T> T sendRequest(
      SimulatedProcess caller,
      Link link,
      Executor server,
      boolean mayDuplicate,
      Supplier<T> handler) {
    CompletableFuture<T> response = startRequest(caller, link, server, mayDuplicate, handler);
    faults.disturbProcess(caller);
    if (!caller.waitFor(response, link.timeout())) {
      throw new LockstepException(ErrorCode.UNAVAILABLE, "the simulated request timed out");
    }
    return Futures.await(response);
  }

  /** Like {@link #sendRequest}, without waiting. The response may never arrive. */
  public <T> CompletableFuture<T> startRequest(
      SimulatedProcess caller,
      Link link,
      Executor server,
      boolean mayDuplicate,
      Supplier<T> handler) {
    caller.checkAlive();
    CompletableFuture<T> response = new CompletableFuture<>();
    Runnable delivery = () -> server.execute(() -> handleRequest(caller, link, handler, response));
    if (!faults.drawFault(Fault.LOST_REQUEST)) {
      loop.scheduleEvent(drawDelay(link, Fault.LATE_REQUEST), delivery);
    }
    if (mayDuplicate && faults.drawFault(Fault.DUPLICATE_REQUEST)) {
      loop.scheduleEvent(faults.drawDuration(link.minDelay(), MAX_LATE_DELAY), delivery);
    }
    return response;
  }

  public EventLoop getLoop() {
    return loop;
  }

  public FaultInjector getFaults() {
    return faults;
  }

  private <T> void handleRequest(
      SimulatedProcess caller, Link link, Supplier<T> handler, CompletableFuture<T> response) {
    Runnable completion;
    try {
      T result = handler.get();
      completion = () -> response.complete(result);
    } catch (LockstepException e) {
      completion = () -> response.completeExceptionally(e);
    }
    if (!response.isDone()) {
      faults.disturbProcess(caller);
    }
    if (!faults.drawFault(Fault.LOST_RESPONSE)) {
      loop.scheduleEvent(drawDelay(link, Fault.LATE_RESPONSE), completion);
    }
  }

  private Duration drawDelay(Link link, Fault lateFault) {
    return faults.drawFault(lateFault)
        ? faults.drawDuration(link.maxDelay(), MAX_LATE_DELAY)
        : faults.drawDuration(link.minDelay(), link.maxDelay());
  }
}
