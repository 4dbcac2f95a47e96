package dev.lockstep.commit.sequencer;

import dev.lockstep.commit.request.ConflictChecker;

/**
 * What higher modules contribute to the sequencer.
 *
 * @param recoveryChecker validates the commits of dead writers
 * @param termCheck runs after this node has taken an epoch, and throws if it must not start a term
 */
public record SequencerHooks(
    ConflictChecker recoveryChecker,
    WriteThrottle throttle,
    PublicationListener listener,
    Runnable termCheck,
    FeatureGate featureGate) {
  public static final SequencerHooks DEFAULT =
      new SequencerHooks(
          ConflictChecker.CONSERVATIVE, WriteThrottle.NONE, _ -> {}, () -> {}, FeatureGate.OPEN);

  public SequencerHooks withRecoveryChecker(ConflictChecker newChecker) {
    return new SequencerHooks(newChecker, throttle, listener, termCheck, featureGate);
  }

  public SequencerHooks withThrottle(WriteThrottle newThrottle) {
    return new SequencerHooks(recoveryChecker, newThrottle, listener, termCheck, featureGate);
  }

  public SequencerHooks withListener(PublicationListener newListener) {
    return new SequencerHooks(recoveryChecker, throttle, newListener, termCheck, featureGate);
  }

  public SequencerHooks withFeatureGate(FeatureGate newGate) {
    return new SequencerHooks(recoveryChecker, throttle, listener, termCheck, newGate);
  }
}
