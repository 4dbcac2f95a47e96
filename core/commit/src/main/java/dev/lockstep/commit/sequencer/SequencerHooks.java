package dev.lockstep.commit.sequencer;

import dev.lockstep.commit.request.ConflictChecker;

/**
 * What higher modules contribute to the sequencer.
 *
 * @param recoveryChecker validates the commits of dead writers
 */
public record SequencerHooks(
    ConflictChecker recoveryChecker, WriteThrottle throttle, PublicationListener listener) {
  public static final SequencerHooks DEFAULT =
      new SequencerHooks(ConflictChecker.CONSERVATIVE, WriteThrottle.NONE, _ -> {});

  public SequencerHooks withRecoveryChecker(ConflictChecker newChecker) {
    return new SequencerHooks(newChecker, throttle, listener);
  }

  public SequencerHooks withThrottle(WriteThrottle newThrottle) {
    return new SequencerHooks(recoveryChecker, newThrottle, listener);
  }

  public SequencerHooks withListener(PublicationListener newListener) {
    return new SequencerHooks(recoveryChecker, throttle, newListener);
  }
}
