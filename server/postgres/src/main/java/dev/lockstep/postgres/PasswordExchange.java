package dev.lockstep.postgres;

import static java.util.Objects.requireNonNull;

import dev.lockstep.postgres.wire.Message;
import dev.lockstep.postgres.wire.MessageReader;
import dev.lockstep.postgres.wire.MessageWriter;
import dev.lockstep.postgres.wire.SqlState;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.auth.TokenStore;
import java.net.Socket;
import javax.net.ssl.SSLSocket;

/** Cleartext password authentication. SCRAM needs a stored verifier, which a JWT does not have. */
final class PasswordExchange {
  private static final int AUTHENTICATION_CLEARTEXT_PASSWORD = 3;

  private PasswordExchange() {}

  static Principal authenticateClient(
      Socket transport, MessageReader reader, MessageWriter writer, TokenStore tokens) {
    if (!(transport instanceof SSLSocket)
        && !requireNonNull(transport.getInetAddress()).isLoopbackAddress()) {
      throw SqlState.INVALID_AUTHORIZATION_SPECIFICATION.createError(
          "a JWT from another host needs TLS; set the node's tls-certificate");
    }
    writer.startMessage('R').putInt(AUTHENTICATION_CLEARTEXT_PASSWORD).finishMessage();
    writer.flush();
    Message message = reader.readAuthenticationMessage();
    // A PasswordMessage has the same type.
    if (message.getType() != Message.SASL_RESPONSE) {
      throw SqlState.PROTOCOL_VIOLATION.createError(
          "expected a password, but got message type %d", (int) message.getType());
    }
    Principal principal = tokens.authenticate(message.readString());
    writer.startMessage('R').putInt(ScramExchange.AUTHENTICATION_OK).finishMessage();
    return principal;
  }
}
