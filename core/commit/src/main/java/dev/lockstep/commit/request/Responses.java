package dev.lockstep.commit.request;

import dev.lockstep.commit.outcome.KeyOutcome;
import dev.lockstep.commit.proto.CommitProtos.ErrorRecord;
import dev.lockstep.commit.proto.CommitProtos.SequencerResponse;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.format.root.RootPointer;

/** Creates sequencer responses. {@code commit.proto} defines their meaning. */
public final class Responses {
  public static final SequencerResponse PENDING =
      SequencerResponse.newBuilder().setPending(true).build();
  public static final SequencerResponse ABSENT =
      SequencerResponse.newBuilder().setAbsent(true).build();

  public static final SequencerResponse NOT_OPENED =
      SequencerResponse.newBuilder().setNotOpened(true).build();

  private Responses() {}

  public static SequencerResponse createRetry(String cause) {
    return SequencerResponse.newBuilder().setRetry(cause).build();
  }

  public static SequencerResponse createOpened(String attemptId) {
    return SequencerResponse.newBuilder().setOpened(attemptId).build();
  }

  public static SequencerResponse createFinished(KeyOutcome outcome) {
    return SequencerResponse.newBuilder().setFinished(outcome.toProto()).build();
  }

  public static SequencerResponse createNeedsValidation(RootPointer published) {
    return SequencerResponse.newBuilder().setNeedsValidation(published.toBytes()).build();
  }

  public static SequencerResponse createScreened(long version) {
    return SequencerResponse.newBuilder().setScreened(version).build();
  }

  public static SequencerResponse createVote(
      boolean isEpochFailing, boolean hasOtherHotStandby, int failingPutBytes) {
    return SequencerResponse.newBuilder()
        .setIsEpochFailing(isEpochFailing)
        .setHasOtherHotStandby(hasOtherHotStandby)
        .setFailingPutBytes(failingPutBytes)
        .build();
  }

  public static SequencerResponse createError(ErrorCode code, String message) {
    return SequencerResponse.newBuilder()
        .setError(ErrorRecord.newBuilder().setCode(code.name()).setMessage(message))
        .build();
  }
}
