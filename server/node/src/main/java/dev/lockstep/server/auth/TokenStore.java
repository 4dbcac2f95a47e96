package dev.lockstep.server.auth;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.hash.HashCode;
import com.google.protobuf.ByteString;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Entry;
import dev.lockstep.catalog.Operation;
import dev.lockstep.catalog.TransactionResult;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Issues, verifies and revokes tokens. The catalog holds only their hashes. Thread-safe.
 *
 * <p>A revocation reaches other nodes through a catalog watch. A node that is cut off from the
 * catalog stops accepting a cached token after {@link #MAX_CACHE_AGE}.
 */
public final class TokenStore implements AutoCloseable {
  public static final int MAX_TOKENS = 10_000;
  public static final int MAX_NAME_LENGTH = 200;

  static final Duration MAX_CACHE_AGE = Duration.ofSeconds(30);

  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(5);
  private static final Duration MAX_COUNT_AGE = Duration.ofSeconds(1);
  private static final String DIRECTORY = "/tokens";
  private static final String ADMIN_TOKEN_ID = "admin";
  private static final Pattern TOKEN_PATTERN = Pattern.compile("lst_([0-9a-f]{16})_[0-9a-f]{64}");
  private static final Pattern ID_PATTERN = Pattern.compile("[0-9a-f]{16}");

  /** A new token. This is the only time that its secret is available. */
  public record IssuedToken(TokenInfo info, String token) {
    @Override
    public String toString() {
      return "IssuedToken[info=" + info + "]";
    }
  }

  /** A successful SCRAM exchange. The client checks {@code serverSignature}. */
  public record ScramLogin(Principal principal, ByteString serverSignature) {}

  private final Catalog catalog;
  private final InstantSource wallClock;
  private final SecureRandom random;
  private final StoredToken adminToken;
  private final LoadingCache<String, Optional<StoredToken>> tokensById;
  private final ScramIndex scramIndex;
  private final Catalog.Subscription subscription;
  private final MonotonicClock clock;
  private int tokenCount = MAX_TOKENS;
  private long lastCountNanos;

  /** Creates a store that also accepts {@code adminToken}, which comes from the configuration. */
  public TokenStore(
      Catalog catalog,
      String adminToken,
      InstantSource wallClock,
      MonotonicClock clock,
      SecureRandom random) {
    this.catalog = catalog;
    this.wallClock = wallClock;
    this.clock = clock;
    this.random = random;
    this.adminToken =
        StoredToken.create(
            new TokenInfo(ADMIN_TOKEN_ID, ADMIN_TOKEN_ID, Grants.ADMIN, Instant.EPOCH), adminToken);
    LoadingCache<String, Optional<StoredToken>> cache =
        Caffeine.newBuilder()
            .ticker(clock::getNanos)
            .executor(Futures.VIRTUAL_THREADS)
            .maximumSize(2L * MAX_TOKENS)
            .refreshAfterWrite(REFRESH_INTERVAL)
            .expireAfterWrite(MAX_CACHE_AGE)
            .build(id -> catalog.read(getPath(id)).map(StoredToken::parse));
    this.tokensById = cache;
    ScramIndex index = new ScramIndex(catalog, DIRECTORY, clock);
    this.scramIndex = index;
    this.subscription =
        catalog.watch(
            DIRECTORY,
            () -> {
              cache.invalidateAll();
              index.markStale();
            });
  }

  /** Returns the holder of {@code token}, or throws {@code UNAUTHENTICATED}. */
  public Principal authenticate(String token) {
    HashCode hash = StoredToken.hashToken(token);
    if (hash.equals(adminToken.sha256())) {
      return adminToken.toPrincipal();
    }
    Matcher matcher = TOKEN_PATTERN.matcher(token);
    Optional<StoredToken> stored =
        matcher.matches() ? tokensById.get(requireNonNull(matcher.group(1))) : Optional.empty();
    return stored
        .filter(candidate -> candidate.sha256().equals(hash))
        .orElseThrow(TokenStore::createUnauthenticated)
        .toPrincipal();
  }

  /** Finds the token whose holder computed {@code clientProof}, or throws UNAUTHENTICATED. */
  public ScramLogin authenticateScram(String authMessage, byte[] clientProof) {
    Predicate<ScramVerifier> isMatch = verifier -> verifier.acceptsProof(authMessage, clientProof);
    StoredToken token =
        Optional.of(adminToken)
            .filter(admin -> isMatch.test(admin.scramVerifier()))
            .or(() -> scramIndex.findTokenId(isMatch).flatMap(tokensById::get))
            .orElseThrow(TokenStore::createUnauthenticated);
    return new ScramLogin(
        token.toPrincipal(), token.scramVerifier().computeServerSignature(authMessage));
  }

  /** Throws UNAUTHENTICATED if the token was revoked. Long-lived sessions call it per request. */
  public void checkNotRevoked(Principal principal) {
    if (!principal.tokenId().equals(ADMIN_TOKEN_ID)
        && tokensById.get(principal.tokenId()).isEmpty()) {
      throw createUnauthenticated();
    }
  }

  public IssuedToken createToken(Principal caller, String name, Grants grants) {
    caller.grants().checkAdmin();
    if (name.isBlank() || name.length() > MAX_NAME_LENGTH) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "name must have 1 to %d characters".formatted(MAX_NAME_LENGTH));
    }
    if (!tryCountNewToken()) {
      throw new LockstepException(
          ErrorCode.LIMIT_EXCEEDED,
          "MAX_TOKENS=%d tokens exist; revoke unused ones".formatted(MAX_TOKENS));
    }
    String id = generateHex(8);
    String token = "lst_" + id + "_" + generateHex(32);
    TokenInfo info =
        new TokenInfo(id, name, grants, wallClock.instant().truncatedTo(ChronoUnit.SECONDS));
    applyOperation(new Operation.Create(getPath(id), StoredToken.create(info, token).toBytes()));
    scramIndex.markStale();
    return new IssuedToken(info, token);
  }

  public List<TokenInfo> listTokens(Principal caller) {
    caller.grants().checkAdmin();
    return streamTokens()
        .map(StoredToken::info)
        .sorted(Comparator.comparing(TokenInfo::createdAt))
        .toList();
  }

  public void revokeToken(Principal caller, String id) {
    caller.grants().checkAdmin();
    Entry entry =
        (ID_PATTERN.matcher(id).matches() ? catalog.read(getPath(id)) : Optional.<Entry>empty())
            .orElseThrow(
                () ->
                    new LockstepException(
                        ErrorCode.INVALID_REQUEST, "no token has this id; list the tokens"));
    applyOperation(new Operation.Delete(entry.path(), entry.revision()));
    tokensById.invalidate(id);
  }

  @Override
  public void close() {
    subscription.close();
  }

  /** Returns false at the limit. A listing has up to 200 KB, so a burst of creations shares one. */
  private synchronized boolean tryCountNewToken() {
    if (tokenCount >= MAX_TOKENS || clock.hasElapsed(lastCountNanos, MAX_COUNT_AGE)) {
      tokenCount = catalog.list(DIRECTORY).size();
      lastCountNanos = clock.getNanos();
    }
    return tokenCount++ < MAX_TOKENS;
  }

  private Stream<StoredToken> streamTokens() {
    return catalog.listEntries(DIRECTORY).stream().map(StoredToken::parse);
  }

  private void applyOperation(Operation operation) {
    if (!(catalog.transact(operation) instanceof TransactionResult.Applied)) {
      throw new LockstepException(
          ErrorCode.UNAVAILABLE, "the catalog did not confirm the change; list the tokens");
    }
  }

  private String generateHex(int byteCount) {
    byte[] bytes = new byte[byteCount];
    random.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  private static String getPath(String id) {
    return DIRECTORY + "/" + id;
  }

  private static LockstepException createUnauthenticated() {
    return new LockstepException(ErrorCode.UNAUTHENTICATED, "the token is unknown or revoked");
  }
}
