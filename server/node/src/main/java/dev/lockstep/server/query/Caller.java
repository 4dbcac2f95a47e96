package dev.lockstep.server.query;

import dev.lockstep.commit.ClientConnection;
import dev.lockstep.query.Cancellation;
import dev.lockstep.server.auth.Principal;

/** The client of a statement, and the signals that it no longer waits for the result. */
public record Caller(Principal principal, ClientConnection connection, Cancellation cancellation) {}
