package dev.lockstep.server;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Signs the JWTs of a {@link SyntheticLoad} with a key that nothing else knows. Thread-safe. */
final class SyntheticIssuer {
  private static final String NAME = "sample";

  /** Within an issuer's default limit. */
  private static final Duration LIFETIME = Duration.ofMinutes(50);

  private final ECKey key;
  private final Map<String, String> jwtsByTenant = new ConcurrentHashMap<>();

  SyntheticIssuer() {
    try {
      key = new ECKeyGenerator(Curve.P_256).generate();
    } catch (JOSEException e) {
      throw new IllegalStateException("the JDK cannot generate a P-256 key", e);
    }
  }

  /** Returns the body of {@code POST /v1/issuers}. */
  Map<String, ?> describeIssuer() {
    try {
      String pem =
          "-----BEGIN PUBLIC KEY-----\n"
              + Base64.getEncoder().encodeToString(key.toPublicKey().getEncoded())
              + "\n-----END PUBLIC KEY-----\n";
      return Map.of("name", NAME, "public_keys", List.of(pem), "read", List.of("sample"));
    } catch (JOSEException e) {
      throw new IllegalStateException("the JDK cannot encode a P-256 key", e);
    }
  }

  String getJwt(String tenant) {
    return jwtsByTenant.computeIfAbsent(tenant, this::signJwt);
  }

  /** Returns a JWT that no node has verified yet. */
  String signJwt(String tenant) {
    JWTClaimsSet claims =
        new JWTClaimsSet.Builder()
            .issuer(NAME)
            .audience("lockstep")
            .claim("exp", Instant.now().plus(LIFETIME).getEpochSecond())
            .claim("tenant", tenant)
            .build();
    SignedJWT jwt = new SignedJWT(new JWSHeader(JWSAlgorithm.ES256), claims);
    try {
      jwt.sign(new ECDSASigner(key));
    } catch (JOSEException e) {
      throw new IllegalStateException("the JDK cannot sign with ES256", e);
    }
    return jwt.serialize();
  }
}
