package dev.lockstep.postgres;

import dev.lockstep.postgres.session.Session;
import dev.lockstep.postgres.wire.SqlState;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** Bounds the number of sessions, and finds the one that a cancel request names. Thread-safe. */
final class SessionRegistry {
  /** The content of BackendKeyData. Knowing it is the only authorization of a cancel request. */
  record CancelKey(int processId, int secret) {}

  private final int maxSessions;
  private final RandomGenerator random;
  private final Map<CancelKey, Session> sessions = new HashMap<>();

  SessionRegistry(int maxSessions, RandomGenerator random) {
    this.maxSessions = maxSessions;
    this.random = random;
  }

  /** The process id is random, because {@code pg_stat_activity} lists the sessions of all nodes. */
  CancelKey generateKey() {
    return new CancelKey(random.nextInt(1, Integer.MAX_VALUE), random.nextInt());
  }

  synchronized void addSession(CancelKey key, Session session) {
    if (sessions.size() == maxSessions) {
      throw SqlState.TOO_MANY_CONNECTIONS.createError(
          "the node has MAX_SESSIONS=%d connections; close some, or use another node", maxSessions);
    }
    sessions.put(key, session);
  }

  synchronized void removeSession(CancelKey key) {
    sessions.remove(key);
  }

  synchronized Optional<Session> findSession(CancelKey key) {
    return Optional.ofNullable(sessions.get(key));
  }

  synchronized int getSessionCount() {
    return sessions.size();
  }
}
