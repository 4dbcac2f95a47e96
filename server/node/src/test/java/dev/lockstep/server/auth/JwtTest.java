package dev.lockstep.server.auth;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.Messages;
import dev.lockstep.server.TestCluster;
import dev.lockstep.server.proto.AccessEntry;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSummary;
import java.math.BigInteger;
import java.security.Key;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class JwtTest {
  private static final Principal ADMIN = new Principal("admin", Grants.ADMIN);
  private static final String NAME = "https://portal.example";

  private final AtomicLong logNanos = new AtomicLong();
  private final InMemoryCatalog catalog = new InMemoryCatalog();
  private volatile boolean failsPuts;
  private volatile boolean failsAfterNextEntry;
  private final ObjectStore objects =
      new ForwardingObjectStore(new InMemoryObjectStore()) {
        @Override
        public void putIfAbsent(String objectKey, byte[] content) {
          if (failsPuts) {
            throw new LockstepException(ErrorCode.UNAVAILABLE, "injected failure");
          }
          super.putIfAbsent(objectKey, content);
          if (failsAfterNextEntry && objectKey.contains("access/log/")) {
            failsAfterNextEntry = false;
            failsPuts = true;
            throw new LockstepException(ErrorCode.UNAVAILABLE, "injected failure");
          }
        }
      };
  private Instant now = Instant.parse("2027-01-07T12:00:00Z");
  private final IssuerStore issuers = startNode(catalog, "store").getIssuers();
  private final TokenStore node = startNode(catalog, "store");
  private ECKey key;

  @BeforeEach
  void createIssuer() throws JOSEException {
    key = new ECKeyGenerator(Curve.P_256).generate();
    issuers.createIssuer(ADMIN, defineIssuer("fleet", key.toPublicKey()));
  }

  @Test
  void grantsTheClaimsAndVerifiesOnce() throws JOSEException {
    String jwt =
        signJwt(key, createClaims().claim("admin", true).claim("read", List.of("*")).jwtID("1"));

    Principal principal = node.authenticate(jwt);

    assertThat(principal.grants())
        .isEqualTo(
            new Grants(false, Set.of("fleet"), Set.of())
                .withClaims(Map.of("tenant", "7", "admin", "true")));
    assertThat(node.authenticate(jwt)).isSameAs(principal);
    assertThat(principal.tenantId())
        .isEqualTo(node.authenticate(signJwt(key, createClaims().claim("tenant", 7))).tenantId())
        .isNotEqualTo(
            node.authenticate(signJwt(key, createClaims().claim("tenant", "8"))).tenantId());
  }

  @Test
  void findsTheClaimedTenantOfAnUnverifiedJwt() throws JOSEException {
    assertThat(TokenStore.findClaimedTenant(signJwt(key, createClaims().jwtID("1"))))
        .isEqualTo(TokenStore.findClaimedTenant(signJwt(key, createClaims().jwtID("2"))))
        .isNotEqualTo(
            TokenStore.findClaimedTenant(signJwt(key, createClaims().claim("tenant", 8))));
    assertThat(
            List.of(
                "..",
                "a.b.c",
                "bnVsbA.bnVsbA.AA",
                signJwt(key, createClaims()).replaceFirst("\\..*\\.", ".bnVsbA.")))
        .allMatch(jwt -> TokenStore.findClaimedTenant(jwt).isEmpty());
  }

  @Test
  void grantsAnIntegerClaimOfAnySize() throws JOSEException {
    String digits = "9223372036854775815";
    String jwt = signJwt(key, createClaims().claim("account", new BigInteger(digits)));

    assertThat(node.authenticate(jwt).grants().claims()).containsEntry("account", digits);
  }

  @Test
  void refusesTimesThatAreAheadOrOverflow() throws JOSEException {
    long second = now.getEpochSecond();
    assertRefused(node, signJwt(key, createClaims().claim("iat", second + 61)));
    for (String name : List.of("exp", "nbf", "iat")) {
      // In milliseconds, 2^61 seconds wrap around to zero.
      assertRefused(node, signJwt(key, createClaims().claim(name, (1L << 61) + second + 30)));
    }
  }

  @Test
  void refusesInvalidClaims() throws JOSEException {
    long second = now.getEpochSecond();
    for (JWTClaimsSet.Builder claims :
        List.of(
            createClaims().issuer(null),
            createClaims().issuer("other"),
            createClaims().audience("other"),
            createClaims().claim("aud", null),
            createClaims().claim("exp", null),
            createClaims().claim("exp", second),
            createClaims().claim("exp", "soon"),
            createClaims().claim("exp", second + 961),
            createClaims().claim("exp", second + 3600).claim("iat", second + 3500),
            createClaims().claim("iat", second - 3600),
            createClaims().claim("nbf", second + 61),
            createClaims().claim("tenant", null),
            createClaims().claim("tenant", ""),
            createClaims().claim("tenant", 7.5),
            createClaims().claim("tenant", List.of("7")),
            createClaims().claim("note", "x".repeat(5_000)),
            createClaims().jwtID("x".repeat(8_000)))) {
      assertRefused(node, signJwt(key, claims));
    }
  }

  @Test
  void refusesInvalidSignatures() throws JOSEException {
    String valid = signJwt(key, createClaims());
    String other = signJwt(key, createClaims().claim("tenant", "8"));
    String unsigned = other.substring(0, other.lastIndexOf('.'));
    SignedJWT symmetric = new SignedJWT(new JWSHeader(JWSAlgorithm.HS256), createClaims().build());
    symmetric.sign(new MACSigner(formatPem(key.toPublicKey())));
    var _ = node.authenticate(valid);

    for (String jwt :
        List.of(
            unsigned + valid.substring(valid.lastIndexOf('.')),
            unsigned + ".",
            unsigned + "." + "A".repeat(86),
            symmetric.serialize(),
            new PlainJWT(createClaims().build()).serialize(),
            signJwt(new ECKeyGenerator(Curve.P_256).generate(), createClaims()),
            "..",
            "a.b.c",
            "bnVsbA.bnVsbA.AA",
            valid.replaceFirst("\\..*\\.", ".bnVsbA."))) {
      assertRefused(node, jwt);
    }
  }

  @Test
  void expiresACachedJwtAndItsSession() throws JOSEException {
    String jwt = signJwt(key, createClaims());
    Principal principal = node.authenticate(jwt);
    now = now.plusSeconds(599);
    node.checkNotRevoked(principal);

    now = now.plusSeconds(1);

    assertRefused(node, jwt);
    assertThatThrownBy(() -> node.checkNotRevoked(principal)).hasMessageContaining("expired");
  }

  @Test
  void followsChangesOfTheIssuer() throws JOSEException {
    RSAKey newKey = new RSAKeyGenerator(2048).generate();
    SignedJWT newJwt = new SignedJWT(new JWSHeader(JWSAlgorithm.RS256), createClaims().build());
    newJwt.sign(new RSASSASigner(newKey));
    String oldJwt = signJwt(key, createClaims());
    Principal oldSession = node.authenticate(oldJwt);

    issuers.replaceIssuer(ADMIN, defineIssuer("fleet", newKey.toPublicKey(), key.toPublicKey()));
    Principal newSession = node.authenticate(newJwt.serialize());
    node.checkNotRevoked(oldSession);

    issuers.replaceIssuer(ADMIN, defineIssuer("fleet", newKey.toPublicKey()));
    waitUntilRevoked(oldSession);
    assertRefused(node, oldJwt);
    node.checkNotRevoked(newSession);

    issuers.replaceIssuer(ADMIN, defineIssuer("other", newKey.toPublicKey()));
    waitUntilRevoked(newSession);
    Principal lastSession = node.authenticate(newJwt.serialize());
    assertThat(lastSession.grants().read()).containsExactly("other");

    issuers.deleteIssuer(ADMIN, NAME);
    waitUntilRevoked(lastSession);
    assertRefused(node, newJwt.serialize());
  }

  @Test
  void survivesACatalogRestoreButIsDisabledInACopy() throws JOSEException {
    String jwt = signJwt(key, createClaims());
    for (int index = 0; index < AccessLog.SNAPSHOT_INTERVAL; index++) {
      var _ = node.createToken(ADMIN, "filler", Grants.ADMIN);
    }
    assertThat(startNode(new InMemoryCatalog(), "store").authenticate(jwt))
        .isEqualTo(node.authenticate(jwt));

    TokenStore copy = startNode(new InMemoryCatalog(), "backup");
    assertRefused(copy, jwt);
    copy.getIssuers().enableIssuer(ADMIN, NAME);

    assertThat(copy.authenticate(jwt).grants().claims()).containsEntry("tenant", "7");
  }

  @Test
  void keepsTheQuotaOfAnIssuerInTheLogAndInABackup() {
    Quota quota = new Quota("issuer:" + NAME, 0.5, null);
    node.getQuotas().setQuota(ADMIN, quota);

    assertThat(startNode(new InMemoryCatalog(), "store").getQuotas().listQuotas(ADMIN))
        .containsExactly(quota);
    AccessEntry backup = Messages.parse(AccessEntry.parser(), node.readSnapshot());
    assertThat(AccessState.EMPTY.applyEntries(List.of(backup)).quotasBySubject().values())
        .containsExactly(quota);
  }

  @Test
  void deletesAnIssuerWhileTheStoreRefusesWritesButNotItsSuccessor() throws JOSEException {
    String jwt = signJwt(key, createClaims());
    Principal principal = node.authenticate(jwt);
    failsPuts = true;

    assertThatThrownBy(() -> issuers.deleteIssuer(ADMIN, NAME)).hasMessageContaining("in effect");

    waitUntilRevoked(principal);
    assertRefused(node, jwt);
    failsPuts = false;
    TestCluster.waitUntil(() -> issuers.listIssuers(ADMIN).isEmpty());
    issuers.createIssuer(ADMIN, defineIssuer("fleet", key.toPublicKey()));
    assertThat(node.authenticate(jwt).tenantId()).isEqualTo(principal.tenantId());
    assertThat(node.getIssuers().listIssuers(ADMIN)).hasSize(1);
  }

  @Test
  void deletesAnIssuerAfterAFailedReplacementThatWasStored() throws JOSEException {
    Issuer replacement = defineIssuer("other", key.toPublicKey());
    failsAfterNextEntry = true;
    assertThatThrownBy(() -> issuers.replaceIssuer(ADMIN, replacement))
        .hasMessageContaining("injected failure");
    assertThatThrownBy(() -> issuers.deleteIssuer(ADMIN, NAME)).hasMessageContaining("in effect");

    failsPuts = false;

    TestCluster.waitUntil(() -> issuers.listIssuers(ADMIN).isEmpty());
    assertRefused(startNode(catalog, "store"), signJwt(key, createClaims()));
  }

  @Test
  void disablesRestoredIssuersAndTokensEvenIfTheCatalogHasAPointer() throws JOSEException {
    var _ = node.createToken(ADMIN, "name", Grants.ADMIN);
    ByteString snapshot = node.readSnapshot();
    var _ = objects.deleteObjects(objects.streamObjects("").map(ObjectSummary::key).toList());
    InMemoryCatalog newCatalog = new InMemoryCatalog();
    AccessPointer.advanceTo(
        newCatalog, AccessEntry.newBuilder().setSequence(1).build(), AccessState.EMPTY);

    TokenStore.restoreSnapshot(objects, snapshot);

    TokenStore restored = startNode(newCatalog, "restored");
    assertRefused(restored, signJwt(key, createClaims()));
    assertThat(restored.listTokens(ADMIN)).singleElement().matches(token -> token.disabled());
  }

  @Test
  void deletesARestoredIssuerWhileTheStoreRefusesWrites() throws JOSEException {
    issuers.deleteIssuer(ADMIN, NAME);
    for (int index = 0; index < 10; index++) {
      var _ = node.createToken(ADMIN, "name", Grants.ADMIN);
    }
    issuers.createIssuer(ADMIN, defineIssuer("fleet", key.toPublicKey()));
    ByteString snapshot = node.readSnapshot();
    var _ = objects.deleteObjects(objects.streamObjects("").map(ObjectSummary::key).toList());
    TokenStore.restoreSnapshot(objects, snapshot);
    TokenStore restored = startNode(new InMemoryCatalog(), "restored");
    restored.getIssuers().enableIssuer(ADMIN, NAME);
    failsPuts = true;

    assertThatThrownBy(() -> restored.getIssuers().deleteIssuer(ADMIN, NAME))
        .hasMessageContaining("in effect");

    assertRefused(restored, signJwt(key, createClaims()));
  }

  @Test
  void keepsTheSuccessorOfAnIssuerWhoseSlowDeletionAnotherNodeHasStored() throws JOSEException {
    CountDownLatch putGate = new CountDownLatch(1);
    ObjectStore slowObjects =
        new ForwardingObjectStore(objects) {
          @Override
          public void putIfAbsent(String objectKey, byte[] content) {
            Uninterruptibles.awaitUninterruptibly(putGate);
            super.putIfAbsent(objectKey, content);
          }
        };
    IssuerStore slowIssuers = new IssuerStore(createLog(catalog, slowObjects, "store"));
    assertThat(slowIssuers.listIssuers(ADMIN)).hasSize(1);
    CompletableFuture<?> deletion = startDeletion(slowIssuers);
    TestCluster.waitUntil(() -> issuers.listIssuers(ADMIN).isEmpty());
    issuers.createIssuer(ADMIN, defineIssuer("other", key.toPublicKey()));

    putGate.countDown();
    deletion.join();

    assertThat(issuers.listIssuers(ADMIN)).hasSize(1);
    assertThat(node.authenticate(signJwt(key, createClaims())).grants().read())
        .containsExactly("other");
  }

  @Test
  void deletesAnIssuerThatWasCreatedAgainWhileTheNodeWasCutOff() throws JOSEException {
    AtomicReference<CountDownLatch> catalogGate = new AtomicReference<>(new CountDownLatch(0));
    AccessLog staleLog = loadGatedLog(catalogGate);
    CountDownLatch outage = new CountDownLatch(1);
    catalogGate.set(outage);
    issuers.deleteIssuer(ADMIN, NAME);
    issuers.createIssuer(ADMIN, defineIssuer("other", key.toPublicKey()));
    CompletableFuture<?> deletion = startDeletion(new IssuerStore(staleLog));
    TestCluster.waitUntil(
        () -> staleLog.getPendingRevocations().containsIssuer(staleLog.getState(), NAME));

    outage.countDown();
    deletion.join();

    assertThat(issuers.listIssuers(ADMIN)).isEmpty();
  }

  @Test
  void deletesAnIssuerWhoseCreationTheNodeHasMissedWhileTheStoreRefusesWrites()
      throws JOSEException {
    issuers.deleteIssuer(ADMIN, NAME);
    AccessLog log = createLog(catalog, objects, "store");
    PendingRevocation staleRevocation =
        new PendingRevocation(/* isIssuer= */ true, NAME, log.readLatest().sequence());
    issuers.createIssuer(ADMIN, defineIssuer("other", key.toPublicKey()));
    failsPuts = true;

    assertThatThrownBy(() -> log.applyRevocation(staleRevocation))
        .hasMessageContaining("in effect");

    assertRefused(startNode(catalog, "store"), signJwt(key, createClaims()));
  }

  @Test
  void keepsAnIssuerThatIsCreatedWhileADeletionWaitsForTheCatalog() throws JOSEException {
    AtomicReference<CountDownLatch> catalogGate = new AtomicReference<>(new CountDownLatch(0));
    AccessLog staleLog = loadGatedLog(catalogGate);
    CountDownLatch outage = new CountDownLatch(1);
    catalogGate.set(outage);
    CompletableFuture<?> deletion = startDeletion(new IssuerStore(staleLog));
    TestCluster.waitUntil(
        () -> staleLog.getPendingRevocations().containsIssuer(staleLog.getState(), NAME));
    issuers.deleteIssuer(ADMIN, NAME);
    issuers.createIssuer(ADMIN, defineIssuer("other", key.toPublicKey()));

    logNanos.addAndGet(AccessLog.MAX_REBASE_TIME.plusSeconds(1).toNanos());
    outage.countDown();
    TestCluster.waitUntil(deletion::isDone);

    assertThat(issuers.listIssuers(ADMIN)).hasSize(1);
    assertThatThrownBy(deletion::join).hasMessageContaining("the issuer was not deleted");
    new IssuerStore(staleLog).deleteIssuer(ADMIN, NAME);
    assertThat(issuers.listIssuers(ADMIN)).isEmpty();
  }

  @Test
  void deletesAKnownIssuerAfterALongWaitForTheCatalog() throws JOSEException {
    AtomicReference<CountDownLatch> catalogGate = new AtomicReference<>(new CountDownLatch(0));
    AccessLog staleLog = loadGatedLog(catalogGate);
    CountDownLatch outage = new CountDownLatch(1);
    catalogGate.set(outage);
    CompletableFuture<?> deletion = startDeletion(new IssuerStore(staleLog));
    TestCluster.waitUntil(
        () -> staleLog.getPendingRevocations().containsIssuer(staleLog.getState(), NAME));
    issuers.replaceIssuer(ADMIN, defineIssuer("other", key.toPublicKey()));

    logNanos.addAndGet(AccessLog.MAX_REBASE_TIME.plusSeconds(1).toNanos());
    outage.countDown();
    deletion.join();

    assertThat(issuers.listIssuers(ADMIN)).isEmpty();
  }

  @Test
  void refusesToChangeAnIssuerWhoseDeletionIsPending() throws JOSEException {
    Issuer replacement = defineIssuer("other", key.toPublicKey());
    failsPuts = true;
    assertThatThrownBy(() -> issuers.deleteIssuer(ADMIN, NAME)).hasMessageContaining("in effect");

    failsPuts = false;

    assertThatThrownBy(() -> issuers.replaceIssuer(ADMIN, replacement))
        .hasMessageContaining("no issuer has this name");
    TestCluster.waitUntil(() -> issuers.listIssuers(ADMIN).isEmpty());
  }

  @Test
  void keepsTheCreationSequenceOfAnIssuerInASnapshot() throws JOSEException {
    AccessEntry creation =
        AccessEntry.newBuilder()
            .setSequence(2)
            .addChanges(defineIssuer("fleet", key.toPublicKey()).toChange())
            .build();
    AccessEntry laterEntry = AccessEntry.newBuilder().setSequence(3).build();
    AccessEntry snapshot =
        AccessState.EMPTY.applyEntries(List.of(creation, laterEntry)).toSnapshot();

    AccessState loaded = AccessState.EMPTY.applyEntries(List.of(snapshot));

    assertThat(new PendingRevocation(/* isIssuer= */ true, NAME, 2).appliesTo(loaded)).isTrue();
    assertThat(new PendingRevocation(/* isIssuer= */ true, NAME, 1).appliesTo(loaded)).isFalse();
  }

  @Test
  void refusesUnsuitableKeysAndCallers() throws JOSEException {
    for (Key unsuitable :
        List.of(
            key.toPrivateKey(),
            new ECKeyGenerator(Curve.P_384).generate().toPublicKey(),
            new RSAKeyGenerator(1024, true).generate().toPublicKey())) {
      assertThatThrownBy(() -> issuers.replaceIssuer(ADMIN, defineIssuer("fleet", unsuitable)))
          .hasMessageContaining("a public key must be");
    }
    Issuer issuer = defineIssuer("*", key.toPublicKey());
    assertThatThrownBy(() -> issuers.createIssuer(ADMIN, issuer)).hasMessageContaining("exists");
    Principal writer = new Principal("writer", new Grants(false, Set.of(), Set.of("*")));
    for (ThrowingCallable call :
        List.<ThrowingCallable>of(
            () -> issuers.createIssuer(writer, issuer),
            () -> issuers.replaceIssuer(writer, issuer),
            () -> issuers.enableIssuer(writer, NAME),
            () -> issuers.deleteIssuer(writer, NAME),
            () -> issuers.listIssuers(writer))) {
      assertThatThrownBy(call).hasFieldOrPropertyWithValue("code", ErrorCode.PERMISSION_DENIED);
    }
  }

  private TokenStore startNode(InMemoryCatalog nodeCatalog, String address) {
    return new TokenStore(
        createLog(nodeCatalog, objects, address),
        "admin-token-for-tests",
        () -> now,
        new SecureRandom());
  }

  private AccessLog createLog(Catalog nodeCatalog, ObjectStore store, String address) {
    return new AccessLog(nodeCatalog, store, new FixedStoreIdentity(address), logNanos::get);
  }

  /** Each catalog call of the log waits for the latch in {@code catalogGate}. */
  private AccessLog loadGatedLog(AtomicReference<CountDownLatch> catalogGate) {
    Catalog gatedCatalog =
        Reflection.newProxy(
            Catalog.class,
            (_, method, arguments) -> {
              Uninterruptibles.awaitUninterruptibly(requireNonNull(catalogGate.get()));
              return method.invoke(catalog, arguments);
            });
    AccessLog log = createLog(gatedCatalog, objects, "store");
    log.loadState();
    return log;
  }

  private static CompletableFuture<?> startDeletion(IssuerStore store) {
    return CompletableFuture.runAsync(
        () -> store.deleteIssuer(ADMIN, NAME), Futures.VIRTUAL_THREADS);
  }

  private void waitUntilRevoked(Principal principal) {
    TestCluster.waitUntil(() -> catchThrowable(() -> node.checkNotRevoked(principal)) != null);
  }

  private JWTClaimsSet.Builder createClaims() {
    return new JWTClaimsSet.Builder()
        .issuer(NAME)
        .audience("lockstep")
        .claim("exp", now.getEpochSecond() + 600)
        .claim("tenant", "7");
  }

  private static Issuer defineIssuer(String dataset, Key... keys) {
    return new Issuer(
        NAME,
        Stream.of(keys).map(JwtTest::formatPem).toList(),
        "lockstep",
        List.of(dataset),
        Duration.ofMinutes(15),
        Duration.ZERO,
        false);
  }

  private static String formatPem(Key key) {
    return "-----BEGIN PUBLIC KEY-----\n%s\n-----END PUBLIC KEY-----\n"
        .formatted(Base64.getMimeEncoder().encodeToString(key.getEncoded()));
  }

  private static String signJwt(ECKey key, JWTClaimsSet.Builder claims) throws JOSEException {
    SignedJWT jwt = new SignedJWT(new JWSHeader(JWSAlgorithm.ES256), claims.build());
    jwt.sign(new ECDSASigner(key));
    return jwt.serialize();
  }

  private static void assertRefused(TokenStore tokens, String jwt) {
    assertThatThrownBy(() -> tokens.authenticate(jwt), jwt)
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHENTICATED);
  }
}
