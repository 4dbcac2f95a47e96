package dev.lockstep.commit.sequencer;

import dev.lockstep.commit.proto.CommitProtos.SequencerResponse;
import dev.lockstep.commit.sequencer.intent.OpenIntent;
import java.util.concurrent.CompletableFuture;

/** A proposal in the queue of the serial section. Compared by identity. */
final class Submission {
  final OpenIntent intent;
  final Proposal proposal;
  final CompletableFuture<SequencerResponse> response = new CompletableFuture<>();

  Submission(OpenIntent intent, Proposal proposal) {
    this.intent = intent;
    this.proposal = proposal;
  }

  void answerWith(CompletableFuture<SequencerResponse> answer) {
    var _ = answer.thenAccept(response::complete);
  }
}
