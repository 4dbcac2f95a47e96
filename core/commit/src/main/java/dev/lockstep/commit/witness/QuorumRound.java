package dev.lockstep.commit.witness;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.lockstep.commit.proto.WitnessRequest;
import dev.lockstep.commit.proto.WitnessResponse;
import dev.lockstep.commit.warehouse.WitnessSet;
import dev.lockstep.format.Messages;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** One request to all witnesses. It is decided on the threads that deliver the responses. */
final class QuorumRound {
  sealed interface Result {}

  /**
   * A majority has the pointer, or a greater one.
   *
   * @param responses those of a read that have exactly that pointer
   */
  record Confirmed(List<WitnessResponse> responses) implements Result {}

  record Failed(String cause) implements Result {}

  /** The catalog has been restored, or has got other witnesses, since the set was read. */
  record Obsolete() implements Result {}

  private static final Comparator<WitnessResponse> BY_SEQUENCE =
      Comparator.comparingLong(WitnessResponse::getSequence);

  private final WitnessTransport transport;
  private final WitnessSet witnesses;
  private final WitnessAdmission admission;
  private final boolean isRead;
  private final CompletableFuture<Result> result = new CompletableFuture<>();

  private final AtomicReference<List<WitnessResponse>> responses = new AtomicReference<>(List.of());
  private final AtomicInteger failureCount = new AtomicInteger();

  private QuorumRound(
      WitnessTransport transport,
      WitnessSet witnesses,
      WitnessAdmission admission,
      boolean isRead) {
    this.admission = admission;
    this.transport = transport;
    this.witnesses = witnesses;
    this.isRead = isRead;
  }

  /** Finds a pointer that a majority has, and that is at least any that a majority had before. */
  static CompletableFuture<Result> startRead(
      WitnessTransport transport,
      WitnessSet witnesses,
      WitnessAdmission admission,
      List<String> datasetKeys) {
    return new QuorumRound(transport, witnesses, admission, true)
        .sendRequests(WitnessRequest.newBuilder().addAllDatasetKeys(datasetKeys));
  }

  /** Gives {@code pointer} to a majority. Its {@link Confirmed} result has no responses. */
  static CompletableFuture<Result> startMerge(
      WitnessTransport transport,
      WitnessSet witnesses,
      WitnessAdmission admission,
      ByteString pointer) {
    return new QuorumRound(transport, witnesses, admission, false)
        .sendRequests(WitnessRequest.newBuilder().setPointer(pointer));
  }

  private CompletableFuture<Result> sendRequests(WitnessRequest.Builder request) {
    byte[] encoded = request.setIncarnation(witnesses.incarnation()).build().toByteArray();
    for (int id : witnesses.ids()) {
      var _ = transport.sendRequest(id, encoded).whenComplete(this::handleCompletion);
    }
    return result;
  }

  private void handleCompletion(byte @Nullable [] encoded, @Nullable Throwable failure) {
    if (encoded == null) {
      handleFailure(String.valueOf(failure));
    } else {
      handleResponse(Messages.parse(WitnessResponse.parser(), encoded));
    }
  }

  private void handleFailure(String cause) {
    if (failureCount.incrementAndGet() > witnesses.ids().size() - witnesses.getMajority()) {
      result.complete(new Failed(cause));
    }
  }

  private void handleResponse(WitnessResponse response) {
    if (response.getIsObsolete()) {
      result.complete(new Obsolete());
      return;
    }
    // Also after the decision, so that the slowest witness is admitted before it is needed.
    boolean isAdmitted = admission.admitResponse(response);
    if (result.isDone()) {
      return;
    }
    if (isRead && !isAdmitted) {
      handleFailure("a restarted witness has not been compared with the object store yet");
      return;
    }
    List<WitnessResponse> sorted = addResponse(response);
    if (sorted.size() < witnesses.getMajority()) {
      return;
    }
    if (isRead) {
      choosePointer(sorted);
    } else {
      result.complete(new Confirmed(List.of()));
    }
  }

  private void choosePointer(List<WitnessResponse> sorted) {
    int majority = witnesses.getMajority();
    // A majority is at or below the candidate, so no greater pointer was revealed before the read.
    WitnessResponse candidate = sorted.get(majority - 1);
    List<WitnessResponse> matching = new ArrayList<>(sorted);
    matching.removeIf(response -> response.getSequence() != candidate.getSequence());
    Confirmed confirmed = new Confirmed(matching);
    if (sorted.get(sorted.size() - majority).getSequence() >= candidate.getSequence()) {
      result.complete(confirmed);
    } else if (sorted.size() == majority) {
      // The remaining responses may decide the round sooner, but may also never arrive.
      var _ =
          startMerge(transport, witnesses, admission, candidate.getPointer())
              .thenAccept(merge -> result.complete(merge instanceof Confirmed ? confirmed : merge));
    }
  }

  /** Returns all responses so far, in sequence order. */
  private List<WitnessResponse> addResponse(WitnessResponse response) {
    return requireNonNull(
        responses.updateAndGet(
            earlier -> {
              List<WitnessResponse> sorted = new ArrayList<>(earlier);
              sorted.add(response);
              sorted.sort(BY_SEQUENCE);
              return sorted;
            }));
  }
}
