package dev.lockstep.server.auth;

import com.google.common.hash.HashCode;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.Messages;
import dev.lockstep.server.proto.AccessChange;
import dev.lockstep.server.proto.AccessEntry;
import dev.lockstep.storage.ObjectStore;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Issues, verifies and revokes tokens. The {@link AccessLog} holds their hashes. Thread-safe. */
public final class TokenStore {
  public static final int MAX_TOKENS = 10_000;
  public static final int MAX_NAME_LENGTH = 200;

  private static final int MAX_TOKEN_BYTES = 256 * 1024;

  /**
   * Requests do not wait for a catalog notification, so the revocation does. Its caller then
   * normally finds the token refused on every node.
   */
  static final Duration REVOCATION_DELIVERY_TIME = Duration.ofMillis(25);

  private static final Instant MAX_EXPIRY = Instant.parse("9999-12-31T23:59:59Z");
  static final String ADMIN_TOKEN_ID = "admin";
  private static final String TOKEN_PREFIX = "lst_";
  private static final int ID_BYTES = 8;
  private static final int SECRET_BYTES = 32;

  /** A new token. This is the only time that its secret is available. */
  public record IssuedToken(TokenInfo info, String token) {
    @Override
    public String toString() {
      return "IssuedToken[info=" + info + "]";
    }
  }

  /** A successful SCRAM exchange. The client checks {@code serverSignature}. */
  public record ScramLogin(Principal principal, ByteString serverSignature) {}

  private final AccessLog log;
  private final JwtVerifier jwts;
  private final InstantSource wallClock;
  private final SecureRandom random;
  private final StoredToken adminToken;
  private final ScramIndex scramIndex = new ScramIndex();

  /** Creates a store that also accepts {@code adminToken}, which comes from the configuration. */
  public TokenStore(
      AccessLog log, String adminToken, InstantSource wallClock, SecureRandom random) {
    this.log = log;
    this.jwts = new JwtVerifier(log, wallClock);
    this.wallClock = wallClock;
    this.random = random;
    this.adminToken =
        StoredToken.create(
            new TokenInfo(
                ADMIN_TOKEN_ID,
                ADMIN_TOKEN_ID,
                Grants.ADMIN,
                Instant.EPOCH,
                null,
                /* disabled= */ false),
            adminToken);
  }

  /** Returns the holder of {@code token}, or throws {@code UNAUTHENTICATED}. */
  public Principal authenticate(String token) {
    HashCode hash = StoredToken.hashToken(token);
    if (hash.equals(adminToken.sha256())) {
      return adminToken.principal();
    }
    if (token.contains(".")) {
      return jwts.authenticateJwt(token);
    }
    Optional<StoredToken> stored = findTokenId(token).flatMap(this::findById);
    return requireValid(stored.filter(candidate -> candidate.sha256().equals(hash))).principal();
  }

  /**
   * Returns the holder of {@code token} if this node knows it without I/O or a signature check. It
   * may have expired or been revoked, so the result only serves to choose a queue.
   */
  public Optional<Principal> findKnownHolder(String token) {
    Optional<Principal> jwtHolder =
        token.contains(".") ? jwts.findVerified(token) : Optional.empty();
    if (jwtHolder.isPresent()) {
      return jwtHolder;
    }
    StoredToken stored = findTokenId(token).map(log.getState().tokensById()::get).orElse(null);
    return Optional.of(stored == null ? adminToken : stored)
        .filter(candidate -> candidate.sha256().equals(StoredToken.hashToken(token)))
        .map(StoredToken::principal);
  }

  /** Returns the issuer and the tenant that a JWT names. Anyone can forge them. */
  public static Optional<String> findClaimedTenant(String token) {
    return token.contains(".") ? JwtVerifier.findClaimedTenant(token) : Optional.empty();
  }

  /** Finds the token whose holder computed {@code clientProof}, or throws UNAUTHENTICATED. */
  public ScramLogin authenticateScram(String authMessage, byte[] clientProof) {
    Predicate<ScramVerifier> isMatch = verifier -> verifier.acceptsProof(authMessage, clientProof);
    StoredToken token =
        isMatch.test(adminToken.scramVerifier())
            ? adminToken
            : requireValid(findToken(state -> scramIndex.findToken(state, isMatch)));
    return new ScramLogin(
        token.principal(), token.scramVerifier().computeServerSignature(authMessage));
  }

  /**
   * Throws UNAUTHENTICATED if the token was revoked or has expired. Sessions call it per request.
   */
  public void checkNotRevoked(Principal principal) {
    if (JwtId.isJwtId(principal.tokenId())) {
      jwts.checkNotRevoked(JwtId.parse(principal.tokenId()));
    } else if (!principal.tokenId().equals(ADMIN_TOKEN_ID)) {
      var _ = requireValid(findById(principal.tokenId()));
    }
  }

  /** Returns whether this node may have missed a revocation for too long. Does not block. */
  public boolean isUnconfirmed(Principal principal) {
    return !principal.tokenId().equals(ADMIN_TOKEN_ID) && log.isStale();
  }

  public IssuedToken createToken(Principal caller, String name, Grants grants) {
    return createToken(caller, name, grants, null);
  }

  public IssuedToken createToken(
      Principal caller, String name, Grants grants, @Nullable Instant expiresAt) {
    caller.grants().checkAdmin();
    if (expiresAt != null
        && (!expiresAt.isAfter(wallClock.instant()) || expiresAt.isAfter(MAX_EXPIRY))) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "expires_at=%s must lie between now and %s".formatted(expiresAt, MAX_EXPIRY));
    }
    if (name.isBlank() || name.length() > MAX_NAME_LENGTH) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "name must have 1 to %d characters".formatted(MAX_NAME_LENGTH));
    }
    String id = generateHex(ID_BYTES);
    String token = TOKEN_PREFIX + id + "_" + generateHex(SECRET_BYTES);
    Instant createdAt = wallClock.instant().truncatedTo(ChronoUnit.SECONDS);
    TokenInfo info = new TokenInfo(id, name, grants, createdAt, expiresAt, /* disabled= */ false);
    AccessChange change = StoredToken.create(info, token).toChange();
    if (change.getSerializedSize() > MAX_TOKEN_BYTES) {
      throw new LockstepException(
          ErrorCode.LIMIT_EXCEEDED,
          "the token's rights exceed MAX_TOKEN_BYTES=%d".formatted(MAX_TOKEN_BYTES));
    }
    log.applyChange(
        state -> {
          if (state.tokensById().size() >= MAX_TOKENS) {
            throw new LockstepException(
                ErrorCode.LIMIT_EXCEEDED,
                "MAX_TOKENS=%d tokens exist; revoke unused ones".formatted(MAX_TOKENS));
          }
          return change;
        });
    return new IssuedToken(info, token);
  }

  public QuotaStore getQuotas() {
    return new QuotaStore(log);
  }

  public IssuerStore getIssuers() {
    return new IssuerStore(log);
  }

  public List<TokenInfo> listTokens(Principal caller) {
    caller.grants().checkAdmin();
    return log.resolveLatest().tokensById().values().stream()
        .map(StoredToken::info)
        .sorted(Comparator.comparing(TokenInfo::createdAt))
        .toList();
  }

  public void revokeToken(Principal caller, String id) {
    caller.grants().checkAdmin();
    log.applyRevocation(
        new PendingRevocation(/* isIssuer= */ false, id, log.getState().sequence()));
    Uninterruptibles.sleepUninterruptibly(REVOCATION_DELIVERY_TIME);
  }

  /** Makes a token from a backup valid again. */
  public void enableToken(Principal caller, String id) {
    caller.grants().checkAdmin();
    log.applyChange(state -> getToken(state, id).withDisabled(false).toChange());
  }

  /** Returns what distinguishes this store from the one that it was copied from, if any. */
  public Optional<String> readCopyId() {
    return log.readLatest().copyId();
  }

  /** Returns the latest state of the access log, for a backup. */
  public ByteString readSnapshot() {
    return log.resolveLatest().toSnapshot().toByteString();
  }

  /**
   * Stores a result of {@link #readSnapshot} as a new log, with its tokens and issuers disabled. It
   * names no address, so the first node opens it as a copy.
   */
  public static void restoreSnapshot(ObjectStore store, ByteString snapshot) {
    AccessEntry entry = Messages.parse(AccessEntry.parser(), snapshot);
    var _ =
        new AccessObjects(store)
            .tryWriteEntry(
                entry.toBuilder()
                    .setSequence(1)
                    .addAllChanges(
                        AccessState.EMPTY.applyEntries(List.of(entry)).listDisablingChanges())
                    .addChanges(AccessState.createAddressChange(List.of()))
                    .build());
  }

  /** See {@link AccessLog#verifyObjects}. */
  public void verifyObjects() {
    log.verifyObjects();
  }

  /** Checks only the prefix and the length. The token's hash verifies the rest. */
  private static Optional<String> findTokenId(String token) {
    int idEnd = TOKEN_PREFIX.length() + 2 * ID_BYTES;
    return token.startsWith(TOKEN_PREFIX) && token.length() == idEnd + 1 + 2 * SECRET_BYTES
        ? Optional.of(token.substring(TOKEN_PREFIX.length(), idEnd))
        : Optional.empty();
  }

  private Optional<StoredToken> findById(String id) {
    return findToken(state -> Optional.ofNullable(state.tokensById().get(id)));
  }

  /** Confirms a miss, because another node may just have created or enabled the token. */
  private Optional<StoredToken> findToken(Function<AccessState, Optional<StoredToken>> search) {
    AccessState recent = log.getRecentState();
    Optional<StoredToken> token = search.apply(recent);
    if (token.isPresent() && !token.get().info().disabled()) {
      return token;
    }
    AccessState latest = log.confirmState();
    return latest.sequence() == recent.sequence() ? token : search.apply(latest);
  }

  private String generateHex(int byteCount) {
    byte[] bytes = new byte[byteCount];
    random.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  private static StoredToken getToken(AccessState state, String id) {
    StoredToken token = state.tokensById().get(id);
    if (token == null) {
      throw createUnknownTokenError();
    }
    return token;
  }

  static LockstepException createUnknownTokenError() {
    return new LockstepException(
        ErrorCode.INVALID_REQUEST, "no token has this id; list the tokens");
  }

  private StoredToken requireValid(Optional<StoredToken> token) {
    if (token.isEmpty() || log.getPendingRevocations().containsToken(token.get().info().id())) {
      throw new LockstepException(ErrorCode.UNAUTHENTICATED, "the token is unknown or revoked");
    }
    if (token.get().info().disabled()) {
      throw new LockstepException(
          ErrorCode.UNAUTHENTICATED,
          "the token comes from a backup, and is disabled until an admin runs `lockstep token enable %s`"
              .formatted(token.get().info().id()));
    }
    Instant expiresAt = token.get().info().expiresAt();
    if (expiresAt != null && !wallClock.instant().isBefore(expiresAt)) {
      throw new LockstepException(ErrorCode.UNAUTHENTICATED, "the token expired at " + expiresAt);
    }
    return token.get();
  }
}
