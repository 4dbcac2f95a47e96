package dev.lockstep.server.auth;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSVerifier;
import com.nimbusds.jose.crypto.ECDSAVerifier;
import com.nimbusds.jose.crypto.RSASSAVerifier;
import com.nimbusds.jwt.SignedJWT;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PublicKey;
import java.security.interfaces.ECPublicKey;
import java.security.interfaces.RSAPublicKey;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.X509EncodedKeySpec;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A public key of an {@link Issuer}, with the only algorithm that it verifies. */
record IssuerKey(String id, JWSAlgorithm algorithm, JWSVerifier verifier) {
  private static final int MIN_RSA_BITS = 2_048;
  private static final Pattern PEM =
      Pattern.compile("\\uFEFF?\\s*-----BEGIN PUBLIC KEY-----([^-]+)-----END PUBLIC KEY-----\\s*");

  /** The id is a hash of the key and of {@code settings}. */
  static IssuerKey parse(String pem, byte[] settings) {
    Matcher matcher = PEM.matcher(pem);
    try {
      checkArgument(matcher.matches(), "no PEM block");
      byte[] encoded = Base64.getMimeDecoder().decode(requireNonNull(matcher.group(1)));
      String id =
          Long.toHexString(
              Hashing.sha256().newHasher().putBytes(encoded).putBytes(settings).hash().asLong());
      PublicKey key = decodeKey(new X509EncodedKeySpec(encoded));
      if (key instanceof RSAPublicKey rsa) {
        checkArgument(rsa.getModulus().bitLength() >= MIN_RSA_BITS, "the modulus is too short");
        return new IssuerKey(id, JWSAlgorithm.RS256, new RSASSAVerifier(rsa));
      }
      JWSVerifier verifier = new ECDSAVerifier((ECPublicKey) key);
      checkArgument(
          verifier.supportedJWSAlgorithms().contains(JWSAlgorithm.ES256), "the curve is not P-256");
      return new IssuerKey(id, JWSAlgorithm.ES256, verifier);
    } catch (GeneralSecurityException | JOSEException | IllegalArgumentException e) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "a public key must be one PEM block 'PUBLIC KEY', as `openssl pkey -pubout` writes it, of EC P-256 or of RSA with at least %d bits"
              .formatted(MIN_RSA_BITS),
          e);
    }
  }

  private static PublicKey decodeKey(X509EncodedKeySpec spec) throws GeneralSecurityException {
    try {
      return KeyFactory.getInstance("EC").generatePublic(spec);
    } catch (InvalidKeySpecException _) {
      return KeyFactory.getInstance("RSA").generatePublic(spec);
    }
  }

  boolean hasSigned(SignedJWT jwt) {
    try {
      return algorithm.equals(jwt.getHeader().getAlgorithm()) && jwt.verify(verifier);
    } catch (JOSEException _) {
      return false;
    }
  }
}
