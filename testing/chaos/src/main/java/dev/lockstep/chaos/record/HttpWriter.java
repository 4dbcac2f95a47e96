package dev.lockstep.chaos.record;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lockstep.chaos.history.Call;
import dev.lockstep.chaos.history.Event.Abandonment;
import dev.lockstep.chaos.history.Event.LateCommit;
import dev.lockstep.chaos.history.Event.Lookup;
import dev.lockstep.chaos.history.Event.Send;
import dev.lockstep.chaos.history.Event.Submission;
import dev.lockstep.chaos.model.Commit;
import dev.lockstep.common.Futures;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Commits through the HTTP API, in all the ways in which clients retry. */
final class HttpWriter {
  private final Session session;
  private final Workload workload;

  HttpWriter(Session session, Workload workload) {
    this.session = session;
    this.workload = workload;
  }

  /** Submits {@code commit}, and resends it until the cluster gives a final answer. */
  @CanIgnoreReturnValue
  Send submitCommit(String key, Commit commit, RandomGenerator random) {
    session.recordEvent(new Submission(key, session.getTimeMicros(), commit));
    return resendUntilAnswered(key, commit, random);
  }

  /** Sends one request twice at the same time, usually to two nodes. */
  void submitDuplicates(Commit commit, SplittableRandom random) {
    String key = session.generateName();
    session.recordEvent(new Submission(key, session.getTimeMicros(), commit));
    Futures.mapConcurrently(
        List.of(random.split(), random.split()),
        branch -> resendUntilAnswered(key, commit, branch),
        Futures.VIRTUAL_THREADS);
  }

  /** After the outcome, sends the same request again, and then another one with the same key. */
  void submitAndReuseKey(Commit commit, RandomGenerator random) {
    String key = session.generateName();
    Call call = submitCommit(key, commit, random).call();
    if (call.isSuccess() || call.hasError("CONFLICT")) {
      sendCommit(key, commit, /* altered= */ false, random);
      sendCommit(key, workload.generateLedgerCommit(random), /* altered= */ true, random);
    }
  }

  /** Opens an attempt, stalls until it is discarded, and then tries to commit it. */
  void commitDiscardedAttempt(RandomGenerator random) {
    String key = session.generateName();
    Response opened =
        session.sendRequest(random, "POST", "/v1/intents", key, Requests.createObject());
    session.recordEvent(new Abandonment(key, session.getTimeMicros()));
    if (opened.call().isSuccess() && waitUntilResolved(key, random).state().equals("absent")) {
      ObjectNode body = Requests.encodeCommit(workload.generateLedgerCommit(random));
      body.set("attempt", opened.body().required("attempt"));
      Response response = session.sendRequest(random, "POST", "/v1/commits", key, body);
      session.recordEvent(new LateCommit(key, response.call(), response.getVersion()));
    }
  }

  /** Looks up {@code key} until it is not pending. */
  @CanIgnoreReturnValue
  Lookup waitUntilResolved(String key, RandomGenerator random) {
    return session.retryUntil(
        random,
        () -> lookUpKey(key, random),
        lookup -> !lookup.call().isRetryable() && !lookup.state().equals("pending"));
  }

  @CanIgnoreReturnValue
  private Send resendUntilAnswered(String key, Commit commit, RandomGenerator random) {
    return session.retryUntil(
        random,
        () -> {
          Send send = sendCommit(key, commit, /* altered= */ false, random);
          // Without a retry, only the cluster's own recovery can resolve the attempt.
          if (send.call().isRetryable() && random.nextInt(3) == 0) {
            waitUntilResolved(key, random);
          }
          return send;
        },
        send -> !send.call().isRetryable());
  }

  @CanIgnoreReturnValue
  private Send sendCommit(String key, Commit commit, boolean altered, RandomGenerator random) {
    Response response =
        session.sendRequest(random, "POST", "/v1/commits", key, Requests.encodeCommit(commit));
    Send send = response.toSend(key, altered);
    session.recordEvent(send);
    return send;
  }

  private Lookup lookUpKey(String key, RandomGenerator random) {
    Response response = session.sendRequest(random, "GET", "/v1/commits/" + key, null, null);
    String state = response.body().path("state").asText();
    Lookup lookup = new Lookup(key, response.call(), state, response.getVersion());
    session.recordEvent(lookup);
    return lookup;
  }
}
