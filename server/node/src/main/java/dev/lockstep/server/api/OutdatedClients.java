package dev.lockstep.server.api;

import com.google.common.net.HttpHeaders;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.ProtocolVersion;
import dev.lockstep.server.http.Exchange;
import dev.lockstep.transaction.RunKeys;

/**
 * Refuses the lookups of a committed key that a client of release 0.1.0 would report as a replay,
 * whatever its rows. It declares no protocol version, so only its HTTP library's headers tell it
 * from a plain HTTP user. See journal/bugs/old-client-replays-newer-commit.md.
 */
final class OutdatedClients {
  private OutdatedClients() {}

  static void checkOutcomeLookup(Exchange exchange, String key, long committedVersion) {
    boolean hasPythonHeaders =
        exchange.findHeader(HttpHeaders.USER_AGENT).isEmpty()
            && exchange.findHeader(HttpHeaders.CONTENT_TYPE).isPresent();
    if (hasPythonHeaders) {
      checkProtocolDeclared(exchange, key, committedVersion);
    }
  }

  static void checkIntentLookup(Exchange exchange, String key, long committedVersion) {
    if (exchange.findHeader(HttpHeaders.USER_AGENT).orElse("").startsWith("Java-http-client/")) {
      checkProtocolDeclared(exchange, key, committedVersion);
    }
  }

  private static void checkProtocolDeclared(Exchange exchange, String key, long committedVersion) {
    if (RunKeys.isRunKey(key) && exchange.getProtocolVersion() == ProtocolVersion.UNDECLARED) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "idempotency key '%s' was committed as version %d, and this client may be too old to compare its rows with that commit's; upgrade the client, or in your own send the header '%s: %d'"
              .formatted(key, committedVersion, ProtocolVersion.HEADER, ProtocolVersion.CURRENT));
    }
  }
}
