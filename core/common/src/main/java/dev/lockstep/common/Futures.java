package dev.lockstep.common;

import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Blocking waits and fan-out that keep the type of the original exception. */
public final class Futures {
  /** Runs each task on a new virtual thread. */
  public static final Executor VIRTUAL_THREADS = Thread::startVirtualThread;

  private Futures() {}

  /** Waits for {@code future} and rethrows its unchecked failure unwrapped. */
  public static <T extends @Nullable Object> T await(Future<T> future) {
    try {
      return future.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new LockstepException(ErrorCode.UNAVAILABLE, "the request was interrupted", e);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RuntimeException cause) {
        throw cause;
      }
      throw new IllegalStateException(e.getCause());
    }
  }

  /** Applies {@code function} to all {@code inputs} concurrently and returns results in order. */
  public static <T, R> List<R> mapConcurrently(
      Collection<T> inputs, Function<T, R> function, Executor executor) {
    if (inputs.size() <= 1) {
      return inputs.stream().map(function).toList();
    }
    List<CompletableFuture<R>> futures =
        inputs.stream()
            .map(input -> CompletableFuture.supplyAsync(() -> function.apply(input), executor))
            .toList();
    return futures.stream().map(future -> await(future)).toList();
  }
}
