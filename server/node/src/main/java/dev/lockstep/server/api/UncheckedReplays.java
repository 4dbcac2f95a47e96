package dev.lockstep.server.api;

import dev.lockstep.commit.Committer;
import dev.lockstep.server.http.Exchange;
import dev.lockstep.transaction.RequestFingerprints;
import dev.lockstep.transaction.RunKeys;
import io.helidon.http.HeaderNames;

/**
 * Recognizes the lookups that a client of release 0.1.0 would report as a replay without having
 * sent its rows. Later clients can send the same lookup, but commit with an explicit comparison.
 */
final class UncheckedReplays {
  private UncheckedReplays() {}

  static boolean isPythonLookup(Exchange exchange, Committer committer, String key) {
    return exchange.findHeader(HeaderNames.USER_AGENT).isEmpty() && lacksComparison(committer, key);
  }

  static boolean isJavaLookup(Exchange exchange, Committer committer, String key) {
    return exchange.findHeader(HeaderNames.USER_AGENT).orElse("").startsWith("Java-http-client/")
        && lacksComparison(committer, key);
  }

  private static boolean lacksComparison(Committer committer, String key) {
    return RunKeys.isRunKey(key)
        && committer
            .findRecordedOutcome(key)
            .filter(outcome -> RequestFingerprints.hasExplicitComparison(outcome.fingerprint()))
            .isEmpty();
  }
}
