package dev.lockstep.commit.request;

/**
 * The sequencer as other nodes see it. Messages are opaque to the transport, and every request is
 * idempotent, so the transport may lose, delay or duplicate them.
 */
@FunctionalInterface
public interface SequencerService {
  /**
   * Blocks for up to about 10 seconds.
   *
   * @throws RuntimeException of any type if the transport fails; the caller retries
   */
  byte[] handleRequest(byte[] request);
}
