package dev.lockstep.postgres.wire;

import java.io.IOException;
import java.net.SocketTimeoutException;
import java.util.Optional;

/** Ends the connection, whereas every other exception ends only a statement. */
public final class ConnectionFailure extends RuntimeException {
  public ConnectionFailure(IOException cause) {
    super(cause);
  }

  public ConnectionFailure(PostgresException fatalError) {
    super(fatalError);
  }

  /** Returns the error to send before closing, or empty if the socket itself has failed. */
  public Optional<PostgresException> findFatalError() {
    return switch (getCause()) {
      case PostgresException error -> Optional.of(error);
      case SocketTimeoutException _ ->
          Optional.of(
              SqlState.IDLE_IN_TRANSACTION_SESSION_TIMEOUT.createError(
                  "terminating connection due to idle_in_transaction_session_timeout"));
      case null, default -> Optional.empty();
    };
  }
}
