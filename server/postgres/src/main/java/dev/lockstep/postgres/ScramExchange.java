package dev.lockstep.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.lockstep.postgres.wire.Message;
import dev.lockstep.postgres.wire.MessageReader;
import dev.lockstep.postgres.wire.MessageWriter;
import dev.lockstep.postgres.wire.SqlState;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.auth.ScramVerifier;
import dev.lockstep.server.auth.TokenStore;
import java.util.Base64;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The server side of SCRAM-SHA-256 (RFC 5802 and RFC 7677), without channel binding. */
final class ScramExchange {
  private static final String MECHANISM = "SCRAM-SHA-256";
  static final int AUTHENTICATION_OK = 0;
  private static final int AUTHENTICATION_SASL = 10;
  private static final int AUTHENTICATION_SASL_CONTINUE = 11;
  private static final int AUTHENTICATION_SASL_FINAL = 12;
  private static final int NONCE_BYTES = 18;
  private static final Pattern CLIENT_FIRST =
      Pattern.compile("(?<header>[ny],,)(?<bare>n=[^,]*,r=(?<nonce>[!-~&&[^,]]+)(?:,.*)?)");
  private static final Pattern CLIENT_FINAL =
      Pattern.compile(
          "(?<signed>c=(?<binding>[^,]*),r=(?<nonce>[^,]*)(?:,.*)?),p=(?<proof>[A-Za-z0-9+/]{43}=)");

  private final MessageReader reader;
  private final MessageWriter writer;
  private final RandomGenerator random;

  ScramExchange(MessageReader reader, MessageWriter writer, RandomGenerator random) {
    this.reader = reader;
    this.writer = writer;
    this.random = random;
  }

  /** Returns the holder of the token that the client proves to know, or throws. */
  Principal authenticate(TokenStore tokens) {
    sendRequest(AUTHENTICATION_SASL, MECHANISM + "\0\0");
    Message initialResponse = readResponse();
    if (!initialResponse.readString().equals(MECHANISM)) {
      throw SqlState.PROTOCOL_VIOLATION.createError("the only SASL mechanism is %s", MECHANISM);
    }
    Matcher first =
        parseMessage(CLIENT_FIRST, initialResponse.readBytes(initialResponse.readInt()));

    byte[] serverNonce = new byte[NONCE_BYTES];
    random.nextBytes(serverNonce);
    String nonce = getGroup(first, "nonce") + encodeBase64(serverNonce);
    String serverFirst =
        "r=%s,s=%s,i=%s"
            .formatted(
                nonce,
                encodeBase64(ScramVerifier.SALT.toByteArray()),
                ScramVerifier.ITERATION_COUNT);
    sendRequest(AUTHENTICATION_SASL_CONTINUE, serverFirst);

    Matcher last = parseMessage(CLIENT_FINAL, readResponse().readRemainingBytes());
    if (!getGroup(last, "nonce").equals(nonce)
        || !getGroup(last, "binding")
            .equals(encodeBase64(getGroup(first, "header").getBytes(UTF_8)))) {
      throw SqlState.PROTOCOL_VIOLATION.createError(
          "the SCRAM nonce or channel binding flag has changed");
    }
    TokenStore.ScramLogin login =
        tokens.authenticateScram(
            String.join(",", getGroup(first, "bare"), serverFirst, getGroup(last, "signed")),
            Base64.getDecoder().decode(getGroup(last, "proof")));
    sendRequest(
        AUTHENTICATION_SASL_FINAL, "v=" + encodeBase64(login.serverSignature().toByteArray()));
    sendRequest(AUTHENTICATION_OK, "");
    return login.principal();
  }

  private void sendRequest(int code, String data) {
    writer.startMessage('R').putInt(code).putBytes(data.getBytes(UTF_8)).finishMessage();
  }

  private Message readResponse() {
    writer.flush();
    Message message = reader.readAuthenticationMessage();
    if (message.getType() != Message.SASL_RESPONSE) {
      throw SqlState.PROTOCOL_VIOLATION.createError(
          "expected a SASL response, but got message type %d", (int) message.getType());
    }
    return message;
  }

  private static Matcher parseMessage(Pattern syntax, byte[] data) {
    Matcher matcher = syntax.matcher(Message.decodeText(data, 0, data.length));
    if (!matcher.matches()) {
      throw SqlState.PROTOCOL_VIOLATION.createError("malformed SCRAM message");
    }
    return matcher;
  }

  private static String getGroup(Matcher matcher, String name) {
    return requireNonNull(matcher.group(name));
  }

  private static String encodeBase64(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }
}
