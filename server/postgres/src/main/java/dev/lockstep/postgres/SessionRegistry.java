package dev.lockstep.postgres;

import dev.lockstep.postgres.session.Session;
import dev.lockstep.postgres.wire.SqlState;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.service.TenantCounts;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** Bounds the number of sessions, and finds the one that a cancel request names. Thread-safe. */
final class SessionRegistry {
  /** The content of BackendKeyData. Knowing it is the only authorization of a cancel request. */
  record CancelKey(int processId, int secret) {}

  private final int maxSessions;
  private final TenantCounts sessionCounts;
  private final RandomGenerator random;
  private final Map<CancelKey, Session> sessions = new HashMap<>();

  SessionRegistry(int maxSessions, RandomGenerator random) {
    this.maxSessions = maxSessions;
    this.sessionCounts = new TenantCounts(maxSessions);
    this.random = random;
  }

  /** The process id is random, because {@code pg_stat_activity} lists the sessions of all nodes. */
  CancelKey generateKey() {
    return new CancelKey(random.nextInt(1, Integer.MAX_VALUE), random.nextInt());
  }

  synchronized void addSession(CancelKey key, Session session, Principal principal) {
    if (sessions.size() == maxSessions) {
      throw SqlState.TOO_MANY_CONNECTIONS.createError(
          "the node has MAX_SESSIONS=%d connections; close some, or use another node", maxSessions);
    }
    if (!sessionCounts.isWithinShare(principal, maxSessions - sessions.size())) {
      throw SqlState.TOO_MANY_CONNECTIONS.createError(
          "this caller has its share of the node's MAX_SESSIONS=%d connections; close some, or use another node",
          maxSessions);
    }
    sessions.put(key, session);
    sessionCounts.incrementCount(principal);
  }

  synchronized void removeSession(CancelKey key, Principal principal) {
    sessions.remove(key);
    sessionCounts.decrementCount(principal);
  }

  synchronized Optional<Session> findSession(CancelKey key) {
    return Optional.ofNullable(sessions.get(key));
  }

  synchronized int getSessionCount() {
    return sessions.size();
  }
}
