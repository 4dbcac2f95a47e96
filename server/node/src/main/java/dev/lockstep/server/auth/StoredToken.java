package dev.lockstep.server.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.lockstep.catalog.Entry;
import dev.lockstep.server.proto.TokenMessage;
import java.time.Instant;

/** A token's description, and the hashes that verify it. */
record StoredToken(TokenInfo info, HashCode sha256, ScramVerifier scramVerifier) {
  static StoredToken create(TokenInfo info, String token) {
    return new StoredToken(info, hashToken(token), ScramVerifier.deriveFromToken(token));
  }

  /** A fast hash is enough, because tokens are random. HashCode compares in constant time. */
  static HashCode hashToken(String token) {
    return Hashing.sha256().hashString(token, UTF_8);
  }

  static StoredToken parse(Entry entry) {
    TokenMessage message;
    try {
      message = TokenMessage.parseFrom(entry.value());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("malformed token entry: path=" + entry.path(), e);
    }
    return new StoredToken(
        new TokenInfo(
            entry.getName(),
            message.getName(),
            Grants.fromMessage(message.getGrants()),
            Instant.ofEpochSecond(message.getCreatedAtEpochSeconds())),
        HashCode.fromBytes(message.getSha256().toByteArray()),
        new ScramVerifier(message.getScramStoredKey(), message.getScramServerKey()));
  }

  ByteString toBytes() {
    return TokenMessage.newBuilder()
        .setName(info.name())
        .setGrants(info.grants().toMessage())
        .setCreatedAtEpochSeconds(info.createdAt().getEpochSecond())
        .setSha256(ByteString.copyFrom(sha256.asBytes()))
        .setScramStoredKey(scramVerifier.storedKey())
        .setScramServerKey(scramVerifier.serverKey())
        .build()
        .toByteString();
  }

  Principal toPrincipal() {
    return new Principal(info.id(), info.grants());
  }
}
