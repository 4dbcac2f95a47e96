package dev.lockstep.commit.sequencer;

import dev.lockstep.commit.outcome.KeyOutcome;
import dev.lockstep.commit.proto.CommitProtos.ErrorRecord;
import dev.lockstep.commit.proto.CommitProtos.SequencerResponse;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.format.root.RootPointer;

/** Creates sequencer responses. {@code commit.proto} defines their meaning. */
final class Responses {
  static final SequencerResponse PENDING = SequencerResponse.newBuilder().setPending(true).build();
  static final SequencerResponse ABSENT = SequencerResponse.newBuilder().setAbsent(true).build();

  private Responses() {}

  static SequencerResponse createRetry(String cause) {
    return SequencerResponse.newBuilder().setRetry(cause).build();
  }

  static SequencerResponse createOpened(String attemptId) {
    return SequencerResponse.newBuilder().setOpened(attemptId).build();
  }

  static SequencerResponse createFinished(KeyOutcome outcome) {
    return SequencerResponse.newBuilder().setFinished(outcome.toProto()).build();
  }

  static SequencerResponse createNeedsValidation(RootPointer published) {
    return SequencerResponse.newBuilder().setNeedsValidation(published.toBytes()).build();
  }

  static SequencerResponse createScreened(long version) {
    return SequencerResponse.newBuilder().setScreened(version).build();
  }

  static SequencerResponse createVote(boolean isEpochFailing) {
    return SequencerResponse.newBuilder().setIsEpochFailing(isEpochFailing).build();
  }

  static SequencerResponse createError(ErrorCode code, String message) {
    return SequencerResponse.newBuilder()
        .setError(ErrorRecord.newBuilder().setCode(code.name()).setMessage(message))
        .build();
  }
}
