package dev.lockstep.commit.sequencer;

import dev.lockstep.commit.outcome.KeyOutcome;
import dev.lockstep.commit.proto.CommitProtos.SequencerResponse;
import dev.lockstep.commit.request.Responses;
import dev.lockstep.commit.sequencer.intent.OpenIntent;
import dev.lockstep.format.root.RootPointer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The intents that one catalog transaction resolves. The serial section fills it. */
final class Batch {
  /** An intent and its outcome, which is null if the attempt is discarded. */
  record Resolution(OpenIntent intent, @Nullable KeyOutcome outcome) {
    SequencerResponse toResponse() {
      return outcome == null ? Responses.ABSENT : Responses.createFinished(outcome);
    }
  }

  private final List<Resolution> resolutions = new ArrayList<>();
  private final CompletableFuture<RootPointer> publication = new CompletableFuture<>();
  private boolean isUrgent;

  void addResolution(OpenIntent intent, @Nullable KeyOutcome outcome) {
    intent.markInBatch();
    isUrgent |= intent.isUrgent();
    resolutions.add(new Resolution(intent, outcome));
  }

  boolean isUrgent() {
    return isUrgent;
  }

  List<Resolution> getResolutions() {
    return resolutions;
  }

  /** Completes once every intent of the batch is durable. */
  CompletableFuture<?> getIntentCreations() {
    return CompletableFuture.allOf(
        resolutions.stream()
            .map(resolution -> resolution.intent().getCreation())
            .filter(creation -> !creation.isDone())
            .toArray(CompletableFuture<?>[]::new));
  }

  List<KeyOutcome> listOutcomes() {
    return resolutions.stream()
        .flatMap(resolution -> Stream.ofNullable(resolution.outcome()))
        .toList();
  }

  /** Completes with a published pointer that includes the batch. */
  CompletableFuture<RootPointer> getPublication() {
    return publication;
  }
}
