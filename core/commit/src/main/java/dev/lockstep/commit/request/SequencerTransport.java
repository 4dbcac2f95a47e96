package dev.lockstep.commit.request;

import dev.lockstep.commit.runtime.Scheduler;
import java.util.concurrent.CompletableFuture;

/** Carries requests to the {@link SequencerService} of another node. */
@FunctionalInterface
public interface SequencerTransport {
  /** For a warehouse with a single node. */
  SequencerTransport NONE =
      (address, _) -> {
        throw new IllegalStateException("no transport reaches the sequencer at " + address);
      };

  /**
   * Returns the response of the node at {@code address}. Must fail or return within about 15
   * seconds. Only a connection that is reset or refused may fail within 1 second.
   */
  byte[] sendRequest(String address, byte[] request);

  /**
   * Like {@link #sendRequest}, without blocking. The future's callbacks must not block either. By
   * default, it takes a task of {@code scheduler}.
   */
  default CompletableFuture<byte[]> startRequest(
      String address, byte[] request, Scheduler scheduler) {
    return scheduler.startTask(() -> sendRequest(address, request));
  }

  /**
   * Like {@link #sendRequest}, for a request whose handler waits for no commit, so that a transport
   * can use a shorter timeout.
   */
  default byte[] sendProbe(String address, byte[] request) {
    return sendRequest(address, request);
  }
}
