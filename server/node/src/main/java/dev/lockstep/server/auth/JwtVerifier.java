package dev.lockstep.server.auth;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.base.Strings;
import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.server.json.Json;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Authenticates JWTs. A signature is verified once; the expiry and the issuer are checked at each
 * use. Thread-safe. See journal/jwt-issuers.md.
 */
final class JwtVerifier {
  private static final int MAX_JWT_LENGTH = 8_000;
  private static final long MAX_CACHED_BYTES = 64 << 20;
  private static final int BYTES_PER_CHARACTER = 4;
  private static final long MAX_EPOCH_SECOND = Long.MAX_VALUE / 1000;
  private static final Duration MAX_CLOCK_SKEW = Duration.ofSeconds(60);

  /** Most differ between a tenant's JWTs, which should share cached statements. */
  private static final Set<String> PROTOCOL_CLAIMS =
      Set.of("iss", "aud", "exp", "nbf", "iat", "jti");

  private final AccessLog log;
  private final InstantSource wallClock;
  private final LoadingCache<Issuer, List<IssuerKey>> keysByIssuer =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build(Issuer::parseKeys);
  private final Cache<String, Principal> principalsByJwt =
      Caffeine.newBuilder()
          .maximumWeight(MAX_CACHED_BYTES)
          .weigher((String jwt, Principal _) -> jwt.length() * BYTES_PER_CHARACTER)
          .executor(Runnable::run)
          .build();

  JwtVerifier(AccessLog log, InstantSource wallClock) {
    this.log = log;
    this.wallClock = wallClock;
  }

  /** Returns the holder of {@code token}, or throws {@code UNAUTHENTICATED}. */
  Principal authenticateJwt(String token) {
    Principal cached = principalsByJwt.getIfPresent(token);
    if (cached != null) {
      JwtId id = JwtId.parse(cached.tokenId());
      checkNotExpired(id.expiryEpochSecond());
      if (hasKey(log.getRecentState(), id)) {
        return cached;
      }
    }
    checkJwt(token.length() <= MAX_JWT_LENGTH, "exceeds MAX_JWT_LENGTH=" + MAX_JWT_LENGTH);
    try {
      Principal principal = verifyJwt(parseJwt(token));
      principalsByJwt.put(token, principal);
      return principal;
    } catch (ParseException e) {
      throw new LockstepException(
          ErrorCode.UNAUTHENTICATED, "the token is no well-formed, signed JWT", e);
    }
  }

  Optional<Principal> findVerified(String token) {
    return Optional.ofNullable(principalsByJwt.getIfPresent(token));
  }

  static Optional<String> findClaimedTenant(String token) {
    if (token.length() > MAX_JWT_LENGTH) {
      return Optional.empty();
    }
    try {
      JWTClaimsSet claims = parseJwt(token).getJWTClaimsSet();
      return Optional.of(claims.getIssuer() + " " + claims.getClaim(Principal.TENANT_CLAIM));
    } catch (ParseException | LockstepException _) {
      return Optional.empty(); // The authentication reports the error.
    }
  }

  /** Throws {@code UNAUTHENTICATED} if the JWT has expired, or its key or issuer has changed. */
  void checkNotRevoked(JwtId id) {
    checkNotExpired(id.expiryEpochSecond());
    checkJwt(
        hasKey(log.getRecentState(), id) || hasKey(log.confirmState(), id),
        "is of an issuer that was deleted or changed");
  }

  private static SignedJWT parseJwt(String token) throws ParseException {
    try {
      return SignedJWT.parse(token);
    } catch (RuntimeException e) {
      // The library throws an unchecked exception for the header "null".
      throw new LockstepException(ErrorCode.UNAUTHENTICATED, "the JWT has a malformed header", e);
    }
  }

  private Principal verifyJwt(SignedJWT jwt) throws ParseException {
    JWTClaimsSet claims = jwt.getJWTClaimsSet();
    checkJwt(claims.getExpirationTime() != null, "lacks the claim 'exp'");
    JsonNode payload = parsePayload(jwt);
    Instant expiry = claims.getExpirationTime().toInstant();
    // First, so that a page that keeps sending an expired JWT costs no signature check.
    checkNotExpired(expiry.getEpochSecond());
    String name = Strings.nullToEmpty(claims.getIssuer());
    AccessState state = log.getRecentState();
    Optional<IssuerKey> key = findSigningKey(state, name, jwt);
    if (key.isEmpty()) {
      // Another node may just have added the key.
      long checkedSequence = state.sequence();
      state = log.confirmState();
      key = state.sequence() == checkedSequence ? key : findSigningKey(state, name, jwt);
    }
    checkJwt(
        key.isPresent(),
        "is not signed with ES256 or RS256 by a key of the issuer that 'iss' names");
    Issuer issuer = requireNonNull(state.issuersByName().get(name));
    checkJwt(
        !issuer.disabled(),
        "is of an issuer from a backup, which is disabled until an admin runs `lockstep issuer enable`");
    checkJwt(
        claims.getAudience().contains(issuer.audience()), "lacks the issuer's audience in 'aud'");
    checkLifetime(claims, expiry, issuer.maxLifetime());
    JwtId id =
        new JwtId(
            Hashing.sha256().hashBytes(jwt.getSigningInput()).toString().substring(0, 32),
            expiry.getEpochSecond(),
            key.orElseThrow().id(),
            name);
    return new Principal(id.toTokenId(), createGrants(payload, issuer));
  }

  /** The JWT library rounds an integer above 2^63, and lets the milliseconds of a time overflow. */
  private static JsonNode parsePayload(SignedJWT jwt) {
    try {
      JsonNode payload = Json.MAPPER.readTree(jwt.getPayload().toString());
      for (String name : List.of("exp", "nbf", "iat")) {
        checkJwt(
            Math.abs(payload.path(name).asDouble()) <= MAX_EPOCH_SECOND,
            "has a time out of range in the claim '%s'".formatted(name));
      }
      return payload;
    } catch (JsonProcessingException e) {
      throw new LockstepException(ErrorCode.UNAUTHENTICATED, "the JWT has a malformed payload", e);
    }
  }

  private void checkLifetime(JWTClaimsSet claims, Instant expiry, Duration maxLifetime) {

    Instant latestStart = wallClock.instant().plus(MAX_CLOCK_SKEW);
    checkJwt(
        claims.getNotBeforeTime() == null
            || !claims.getNotBeforeTime().toInstant().isAfter(latestStart),
        "is not valid yet, by its claim 'nbf'");
    checkJwt(
        claims.getIssueTime() == null || !claims.getIssueTime().toInstant().isAfter(latestStart),
        "is issued in the future, by its claim 'iat'");
    Instant start =
        claims.getIssueTime() == null
            ? latestStart
            : Comparators.min(latestStart, claims.getIssueTime().toInstant().plus(MAX_CLOCK_SKEW));
    checkJwt(
        !expiry.isAfter(start.plus(maxLifetime)),
        "outlasts the issuer's maximum lifetime of " + maxLifetime.toSeconds() + " s");
  }

  /** A claim of any other type is missing for policies, and so matches nothing. */
  private static Grants createGrants(JsonNode payload, Issuer issuer) {
    Map<String, String> values = new HashMap<>();
    for (Map.Entry<String, JsonNode> claim : payload.properties()) {
      JsonNode value = claim.getValue();
      if (!PROTOCOL_CLAIMS.contains(claim.getKey())
          && (value.isTextual() || value.isIntegralNumber() || value.isBoolean())) {
        values.put(claim.getKey(), value.asText());
      }
    }
    checkJwt(
        !values.getOrDefault(Principal.TENANT_CLAIM, "").isEmpty(),
        "lacks a string or an integer in the claim 'tenant'");
    try {
      return new Grants(false, Set.copyOf(issuer.read()), Set.of())
          .withClaims(values)
          .withMaxStaleness(issuer.maxStaleness());
    } catch (LockstepException e) {
      throw new LockstepException(ErrorCode.UNAUTHENTICATED, "the JWT's " + e.getMessage(), e);
    }
  }

  private Optional<IssuerKey> findSigningKey(AccessState state, String name, SignedJWT jwt) {
    return Optional.ofNullable(findIssuer(state, name))
        .flatMap(
            issuer ->
                keysByIssuer.get(issuer).stream().filter(key -> key.hasSigned(jwt)).findFirst());
  }

  private boolean hasKey(AccessState state, JwtId id) {
    Issuer issuer = findIssuer(state, id.issuer());
    return issuer != null
        && !issuer.disabled()
        && Iterables.any(keysByIssuer.get(issuer), key -> key.id().equals(id.keyId()));
  }

  private @Nullable Issuer findIssuer(AccessState state, String name) {
    return log.getPendingRevocations().containsIssuer(state, name)
        ? null
        : state.issuersByName().get(name);
  }

  private void checkNotExpired(long expiryEpochSecond) {
    checkJwt(wallClock.instant().getEpochSecond() < expiryEpochSecond, "has expired");
  }

  private static void checkJwt(boolean isValid, String problem) {
    if (!isValid) {
      throw new LockstepException(ErrorCode.UNAUTHENTICATED, "the JWT " + problem);
    }
  }
}
