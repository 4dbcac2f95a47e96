package dev.lockstep.server.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.lockstep.server.proto.AccessChange;
import dev.lockstep.server.proto.TokenMessage;
import java.time.Instant;

/** A token's description, and the hashes that verify it. */
record StoredToken(
    TokenInfo info, HashCode sha256, ScramVerifier scramVerifier, Principal principal) {
  StoredToken(TokenInfo info, HashCode sha256, ScramVerifier scramVerifier) {
    this(info, sha256, scramVerifier, new Principal(info.id(), info.grants()));
  }

  static StoredToken create(TokenInfo info, String token) {
    return new StoredToken(info, hashToken(token), ScramVerifier.deriveFromToken(token));
  }

  /** A fast hash is enough, because tokens are random. HashCode compares in constant time. */
  static HashCode hashToken(String token) {
    return Hashing.sha256().hashString(token, UTF_8);
  }

  static StoredToken fromMessage(TokenMessage message) {
    return new StoredToken(
        new TokenInfo(
            message.getId(),
            message.getName(),
            Grants.fromMessage(message.getGrants()),
            Instant.ofEpochSecond(message.getCreatedAtEpochSeconds()),
            message.hasExpiresAtEpochMillis()
                ? Instant.ofEpochMilli(message.getExpiresAtEpochMillis())
                : null,
            message.getDisabled()),
        HashCode.fromBytes(message.getSha256().toByteArray()),
        new ScramVerifier(message.getScramStoredKey(), message.getScramServerKey()));
  }

  StoredToken withDisabled(boolean disabled) {
    return new StoredToken(
        new TokenInfo(
            info.id(), info.name(), info.grants(), info.createdAt(), info.expiresAt(), disabled),
        sha256,
        scramVerifier);
  }

  AccessChange toChange() {
    TokenMessage.Builder message =
        TokenMessage.newBuilder()
            .setId(info.id())
            .setDisabled(info.disabled())
            .setName(info.name())
            .setGrants(info.grants().toMessage())
            .setCreatedAtEpochSeconds(info.createdAt().getEpochSecond())
            .setSha256(ByteString.copyFrom(sha256.asBytes()))
            .setScramStoredKey(scramVerifier.storedKey())
            .setScramServerKey(scramVerifier.serverKey());
    if (info.expiresAt() != null) {
      message.setExpiresAtEpochMillis(info.expiresAt().toEpochMilli());
    }
    return AccessChange.newBuilder().setToken(message).build();
  }
}
