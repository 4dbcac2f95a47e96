package dev.lockstep.server.query;

import dev.lockstep.commit.ClientConnection;
import dev.lockstep.query.Cancellation;
import dev.lockstep.server.auth.Principal;

/**
 * The client of a statement, and the signals that it no longer waits for the result.
 *
 * @param processId identifies a PostgreSQL session; 0 for any other client
 */
public record Caller(
    Principal principal, ClientConnection connection, Cancellation cancellation, int processId) {
  public Caller(Principal principal, ClientConnection connection, Cancellation cancellation) {
    this(principal, connection, cancellation, 0);
  }
}
