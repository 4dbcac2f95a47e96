package dev.lockstep.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lockstep.common.LockstepException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An attempt whose intent this process renews in the background until it is stopped. */
final class OpenAttempt {
  private static final Logger LOG = LoggerFactory.getLogger(OpenAttempt.class);

  private final Transport transport;
  private final String key;
  private final String id;
  private final long baseVersion;
  private final Duration renewInterval;
  private final CountDownLatch stopped = new CountDownLatch(1);

  /** Starts renewing the attempt that {@code response} of {@code POST /v1/intents} describes. */
  OpenAttempt(Transport transport, String key, JsonNode response) {
    this.transport = transport;
    this.key = key;
    this.id = response.required("attempt").asText();
    this.baseVersion = response.required("version").asLong();
    this.renewInterval = Duration.ofMillis(response.required("renew_interval_ms").asLong());
    // A platform thread, because a job's own virtual threads could starve a virtual one.
    Thread.ofPlatform().daemon().name("lockstep-renewal-" + id).start(this::renewUntilStopped);
  }

  String getKey() {
    return key;
  }

  String getId() {
    return id;
  }

  long getBaseVersion() {
    return baseVersion;
  }

  private void renewUntilStopped() {
    while (!Uninterruptibles.awaitUninterruptibly(stopped, renewInterval) && transport.isOpen()) {
      try {
        if (!sendRequest("PUT").path("state").asText().equals("open")) {
          return;
        }
      } catch (LockstepException e) {
        LOG.warn("cannot renew attempt={} of key={}: {}", id, key, e.getMessage());
      }
    }
  }

  void stopRenewal() {
    stopped.countDown();
  }

  /** Frees the key at once. If that fails, the cluster frees it when the intent's lease expires. */
  void abandon() {
    stopRenewal();
    try {
      sendRequest("DELETE");
    } catch (LockstepException e) {
      LOG.info("attempt={} of key={} is left to expire: {}", id, key, e.getMessage());
    }
  }

  /** The timeouts are short, so that one frozen node does not use up the lease. */
  @CanIgnoreReturnValue
  private JsonNode sendRequest(String method) {
    Request request = new Request(method, "/v1/intents/" + Request.escapeSegment(id), key, null);
    return transport.sendRequest(request, renewInterval, renewInterval);
  }
}
