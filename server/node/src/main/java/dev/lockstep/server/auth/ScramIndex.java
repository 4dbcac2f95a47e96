package dev.lockstep.server.auth;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Finds the token of a SCRAM proof. A proof does not name its token, so all are tried in turn, the
 * most recently used first. Thread-safe.
 */
final class ScramIndex {
  private final LinkedHashSet<String> tokenIds = new LinkedHashSet<>();
  private AccessState state = AccessState.EMPTY;

  /** Searches {@code minimumState}, or a later state that another caller has passed. */
  synchronized Optional<StoredToken> findToken(
      AccessState minimumState, Predicate<ScramVerifier> acceptsProof) {
    if (minimumState.sequence() > state.sequence()) {
      state = minimumState;
      tokenIds.retainAll(state.tokensById().keySet());
      tokenIds.addAll(state.tokensById().keySet());
    }
    Optional<StoredToken> match =
        tokenIds.stream()
            .map(id -> requireNonNull(state.tokensById().get(id)))
            .filter(token -> acceptsProof.test(token.scramVerifier()))
            .findFirst();
    match.ifPresent(token -> tokenIds.addFirst(token.info().id()));
    return match;
  }
}
