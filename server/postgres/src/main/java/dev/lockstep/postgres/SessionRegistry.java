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
  private int lastProcessId;

  SessionRegistry(int maxSessions, RandomGenerator random) {
    this.maxSessions = maxSessions;
    this.random = random;
  }

  synchronized CancelKey addSession(Session session) {
    if (sessions.size() == maxSessions) {
      throw SqlState.TOO_MANY_CONNECTIONS.createError(
          "the node has MAX_SESSIONS=%d connections; close some, or use another node", maxSessions);
    }
    lastProcessId = lastProcessId % Integer.MAX_VALUE + 1;
    CancelKey key = new CancelKey(lastProcessId, random.nextInt());
    sessions.put(key, session);
    return key;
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
