package dev.lockstep.server.http;

import static java.util.Objects.requireNonNull;

import io.helidon.http.HttpPrologue;
import io.helidon.webserver.ConnectionContext;
import io.helidon.webserver.http1.Http1ConnectionListener;

/** Gives a handler its connection, which Helidon's request does not expose. */
final class CurrentConnection {
  /** Each connection has one thread, which also runs its handlers. */
  private static final ThreadLocal<ConnectionContext> CONTEXT = new ThreadLocal<>();

  /** The server must add this to its receive listeners. */
  static final Http1ConnectionListener LISTENER =
      new Http1ConnectionListener() {
        @Override
        public void prologue(ConnectionContext context, HttpPrologue prologue) {
          CONTEXT.set(context);
        }
      };

  private CurrentConnection() {}

  /** Must be called on the thread of the request's handler. */
  static ConnectionContext getContext() {
    return requireNonNull(CONTEXT.get());
  }
}
