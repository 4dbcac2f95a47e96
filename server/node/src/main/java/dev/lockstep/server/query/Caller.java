package dev.lockstep.server.query;

import dev.lockstep.commit.ClientConnection;
import dev.lockstep.query.Cancellation;
import dev.lockstep.server.auth.Principal;
import java.util.OptionalLong;

/**
 * The client of a statement, and the signals that it no longer waits for the result.
 *
 * @param processId identifies a PostgreSQL session; 0 for any other client
 * @param receivedNanos lets the page share any version check that began after this time
 */
public record Caller(
    Principal principal,
    ClientConnection connection,
    Cancellation cancellation,
    int processId,
    OptionalLong receivedNanos) {
  public Caller(Principal principal, ClientConnection connection, Cancellation cancellation) {
    this(principal, connection, cancellation, 0);
  }

  public Caller(
      Principal principal, ClientConnection connection, Cancellation cancellation, int processId) {
    this(principal, connection, cancellation, processId, OptionalLong.empty());
  }

  /** Returns the caller of one page, all of whose request had arrived at {@code nanos}. */
  public Caller withReceivedNanos(long nanos) {
    return new Caller(principal, connection, cancellation, processId, OptionalLong.of(nanos));
  }
}
