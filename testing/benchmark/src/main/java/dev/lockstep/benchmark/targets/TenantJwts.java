package dev.lockstep.benchmark.targets;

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
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/** An issuer that signs a tenant's JWT at its first query, and then reuses it. Thread-safe. */
final class TenantJwts {
  /** The longest that an issuer may allow. */
  private static final Duration MAX_LIFETIME = Duration.ofHours(24);

  /** Leaves room for a node whose clock is behind. */
  private static final Duration LIFETIME = MAX_LIFETIME.minusHours(1);

  private final String issuerName = "bench-" + UUID.randomUUID();
  private final String publicKey;
  private final ECDSASigner signer;
  private final Map<String, String> jwtsByTenant = new ConcurrentHashMap<>();

  TenantJwts() {
    try {
      ECKey key = new ECKeyGenerator(Curve.P_256).generate();
      signer = new ECDSASigner(key);
      publicKey =
          "-----BEGIN PUBLIC KEY-----\n%s\n-----END PUBLIC KEY-----\n"
              .formatted(Base64.getEncoder().encodeToString(key.toPublicKey().getEncoded()));
    } catch (JOSEException e) {
      throw new IllegalStateException("the JDK cannot generate a P-256 key", e);
    }
  }

  String getIssuerName() {
    return issuerName;
  }

  /** Returns the body of {@code POST /v1/issuers}. */
  byte[] encodeIssuer() {
    return ApiJson.encodeObject(
        Map.of(
            "name", issuerName,
            "public_keys", List.of(publicKey),
            "read", List.of("*"),
            "max_lifetime_ms", MAX_LIFETIME.toMillis()));
  }

  String getJwt(String tenant) {
    return jwtsByTenant.computeIfAbsent(tenant, this::signJwt);
  }

  private String signJwt(String tenant) {
    SignedJWT jwt =
        new SignedJWT(
            new JWSHeader(JWSAlgorithm.ES256),
            new JWTClaimsSet.Builder()
                .issuer(issuerName)
                .audience("lockstep")
                .claim("exp", Instant.now().plus(LIFETIME).getEpochSecond())
                .claim("tenant", tenant)
                .build());
    try {
      jwt.sign(signer);
    } catch (JOSEException e) {
      throw new IllegalStateException("the JWT of tenant=" + tenant + " cannot be signed", e);
    }
    return jwt.serialize();
  }
}
