package dev.lockstep.commit.request;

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
   * Like {@link #sendRequest}, for a request whose handler waits for no commit, so that a transport
   * can use a shorter timeout.
   */
  default byte[] sendProbe(String address, byte[] request) {
    return sendRequest(address, request);
  }
}
