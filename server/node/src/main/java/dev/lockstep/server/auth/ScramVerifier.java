package dev.lockstep.server.auth;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;

/**
 * The SCRAM-SHA-256 verifier (RFC 5802) of a token that is used as a password.
 *
 * <p>All tokens share one salt. The server must send the salt before it knows which token the
 * client holds, and a salt adds nothing to a random 256-bit secret.
 */
public record ScramVerifier(ByteString storedKey, ByteString serverKey) {
  public static final ByteString SALT = ByteString.copyFromUtf8("lockstep-token-1");
  public static final int ITERATION_COUNT = 4096;

  private static final int KEY_BITS = 256;

  /** Derives the verifier. Tokens are printable ASCII, which SASLprep leaves unchanged. */
  static ScramVerifier deriveFromToken(String token) {
    byte[] saltedPassword;
    try {
      saltedPassword =
          requireNonNull(
              SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
                  .generateSecret(
                      new PBEKeySpec(
                          token.toCharArray(), SALT.toByteArray(), ITERATION_COUNT, KEY_BITS))
                  .getEncoded());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
    return new ScramVerifier(
        ByteString.copyFrom(hashKey(computeHmac(saltedPassword, "Client Key"))),
        ByteString.copyFrom(computeHmac(saltedPassword, "Server Key")));
  }

  boolean acceptsProof(String authMessage, byte[] clientProof) {
    byte[] clientKey = computeHmac(storedKey.toByteArray(), authMessage);
    if (clientProof.length != clientKey.length) {
      return false;
    }
    for (int index = 0; index < clientKey.length; index++) {
      clientKey[index] ^= clientProof[index];
    }
    return MessageDigest.isEqual(hashKey(clientKey), storedKey.toByteArray());
  }

  ByteString computeServerSignature(String authMessage) {
    return ByteString.copyFrom(computeHmac(serverKey.toByteArray(), authMessage));
  }

  @Override
  public String toString() {
    return "ScramVerifier";
  }

  private static byte[] computeHmac(byte[] key, String message) {
    return Hashing.hmacSha256(key).hashString(message, UTF_8).asBytes();
  }

  private static byte[] hashKey(byte[] key) {
    return Hashing.sha256().hashBytes(key).asBytes();
  }
}
