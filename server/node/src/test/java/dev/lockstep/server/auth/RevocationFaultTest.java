package dev.lockstep.server.auth;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Entry;
import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.catalog.Operation;
import dev.lockstep.commit.ClientConnection;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.query.Cancellation;
import dev.lockstep.server.TestCluster;
import dev.lockstep.server.metrics.RequestHistory;
import dev.lockstep.server.query.Caller;
import dev.lockstep.server.query.SlowQueryLog;
import dev.lockstep.server.query.StatementRegistry;
import dev.lockstep.storage.DeleteFailure;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSummary;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A revocation ends a token's access although the store or the catalog fails. */
class RevocationFaultTest {
  private static final Principal ADMIN = new Principal("admin", Grants.ADMIN);

  /** What follows a revocation whose deletes have failed. */
  enum Recovery {
    RETRY,
    TOKEN_LIST,
    OTHER_REVOCATION,
    RESTART
  }

  private final InMemoryCatalog catalog = new InMemoryCatalog();
  private final InMemoryObjectStore objects = new InMemoryObjectStore();
  private final AtomicLong nanos = new AtomicLong();
  private volatile boolean failsDeletes;
  private volatile boolean failsPuts;
  private volatile CountDownLatch catalogGate = new CountDownLatch(0);
  private volatile CountDownLatch putGate = new CountDownLatch(0);
  private final ObjectStore store =
      new ForwardingObjectStore(objects) {
        @Override
        public List<DeleteFailure> deleteObjects(Collection<String> keys) {
          failIf(failsDeletes);
          return super.deleteObjects(keys);
        }

        @Override
        public void putIfAbsent(String key, byte[] content) {
          failIf(failsPuts);
          Uninterruptibles.awaitUninterruptibly(putGate);
          super.putIfAbsent(key, content);
        }
      };

  @ParameterizedTest
  @EnumSource
  void revivesNoTokenFromASyncedCopyAfterAFailedDelete(Recovery recovery) {
    TokenStore node = startNode(catalog);
    TokenStore.IssuedToken revoked = createToken(node);
    TokenStore.IssuedToken other = createToken(node);
    Map<String, byte[]> copy =
        objects
            .streamObjects("")
            .map(ObjectSummary::key)
            .collect(toMap(key -> key, objects::getObject));
    failsDeletes = true;
    assertThatThrownBy(() -> node.revokeToken(ADMIN, revoked.info().id()))
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
    failsDeletes = false;

    switch (recovery) {
      case RETRY ->
          assertThatThrownBy(() -> node.revokeToken(ADMIN, revoked.info().id()))
              .hasMessageContaining("no token has this id");
      case TOKEN_LIST -> assertThat(node.listTokens(ADMIN)).containsExactly(other.info());
      case OTHER_REVOCATION -> node.revokeToken(ADMIN, other.info().id());
      case RESTART -> assertRefused(startNode(catalog), revoked);
    }
    var _ =
        objects.deleteObjects(
            objects
                .streamObjects("")
                .map(ObjectSummary::key)
                .filter(key -> !copy.containsKey(key))
                .toList());
    copy.forEach(
        (key, content) -> {
          if (objects.findSize(key).isEmpty()) {
            objects.putIfAbsent(key, content);
          }
        });

    assertRefused(startNode(new InMemoryCatalog()), revoked);
  }

  @Test
  void stopsAStatementWhoseTokenTheCatalogDoesNotConfirm() {
    TokenStore node =
        startNode(
            Reflection.newProxy(
                Catalog.class,
                (_, method, arguments) -> {
                  Uninterruptibles.awaitUninterruptibly(catalogGate);
                  return method.invoke(catalog, arguments);
                }));
    Caller tenant = createCaller(node.authenticate(createToken(node).token()));
    Caller admin = createCaller(ADMIN);
    catalogGate = new CountDownLatch(1);
    try (var registry =
        new StatementRegistry(
            "node", node, new RequestHistory(), new SlowQueryLog(Duration.ofHours(1)))) {
      var _ = registry.registerQuery(admin, "SELECT 1", null);
      var _ = registry.registerQuery(tenant, "SELECT 1", null);

      nanos.addAndGet(AccessLog.MAX_STATE_AGE.toNanos());

      TestCluster.waitUntil(tenant.cancellation()::isCancelled);
      assertThat(tenant.cancellation().getCause().getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
      assertThat(admin.cancellation().isCancelled()).isFalse();
    } finally {
      catalogGate.countDown();
    }
  }

  @Test
  void revokesATokenWhileTheStoreRefusesWrites() {
    TokenStore node = startNode(catalog);
    TokenStore other = startNode(catalog);
    TokenStore.IssuedToken token = createToken(node);
    TokenStore.IssuedToken kept = createToken(node);
    failsPuts = true;

    assertThatThrownBy(() -> node.revokeToken(ADMIN, token.info().id()))
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE)
        .hasMessageContaining("in effect, but not durable");

    assertRefused(node, token);
    TestCluster.waitUntil(() -> isRefused(other, token));
    assertRefused(startNode(catalog), token);
    assertThat(isRefused(other, kept)).isFalse();
    failsPuts = false;
    TestCluster.waitUntil(() -> other.listTokens(ADMIN).equals(List.of(kept.info())));
    assertThat(
            AccessPointer.parseEntry(catalog.read(AccessPointer.PATH)).getPendingRevocationsList())
        .isEmpty();
    assertRefused(startNode(new InMemoryCatalog()), token);
  }

  @Test
  void revokesManyTokensWhileTheStoreHangs() {
    TokenStore node = startNode(catalog);
    TokenStore other = startNode(catalog);
    List<TokenStore.IssuedToken> tokens =
        Stream.generate(() -> createToken(node)).limit(100).toList();
    putGate = new CountDownLatch(1);

    List<CompletableFuture<Void>> revocations =
        tokens.stream()
            .map(
                token ->
                    CompletableFuture.runAsync(
                        () -> node.revokeToken(ADMIN, token.info().id()), Futures.VIRTUAL_THREADS))
            .toList();
    try {
      TestCluster.waitUntil(() -> tokens.stream().allMatch(token -> isRefused(other, token)));
      assertThat(revocations).noneMatch(CompletableFuture::isDone);
    } finally {
      putGate.countDown();
    }

    revocations.forEach(CompletableFuture::join);
    assertThat(other.listTokens(ADMIN)).isEmpty();
  }

  @Test
  void storesAPendingRevocationWithoutFurtherRequests() {
    TokenStore node = startNode(catalog);
    TokenStore.IssuedToken token = createToken(node);
    failsPuts = true;
    assertThatThrownBy(() -> node.revokeToken(ADMIN, token.info().id()))
        .hasMessageContaining("in effect");

    failsPuts = false;

    TestCluster.waitUntil(
        () ->
            AccessPointer.parseEntry(catalog.read(AccessPointer.PATH))
                .getPendingRevocationsList()
                .isEmpty());
    assertRefused(startNode(new InMemoryCatalog()), token);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/store-outage-prevents-revocation.md",
      withExceptions = AssertionError.class)
  void keepsAPendingRevocationAfterAnEarlierReleaseRewritesThePointer() {
    TokenStore node = startNode(catalog);
    TokenStore.IssuedToken token = createToken(node);
    failsPuts = true;
    var _ = catchThrowable(() -> node.revokeToken(ADMIN, token.info().id()));
    Entry pointer = catalog.read(AccessPointer.PATH).orElseThrow();
    var rewritten =
        AccessPointer.parseEntry(Optional.of(pointer)).toBuilder().clearPendingRevocations();

    var _ =
        catalog.transact(
            new Operation.Update(
                AccessPointer.PATH, pointer.revision(), rewritten.build().toByteString()));

    assertRefused(startNode(catalog), token);
  }

  @Test
  void acknowledgesNoChangeThatWasWrittenAfterAMove() {
    AtomicLong movedObjectCount = new AtomicLong(Long.MAX_VALUE);
    StoreIdentity identity =
        new StoreIdentity() {
          @Override
          public Set<String> listAddresses() {
            return Set.of("store");
          }

          @Override
          public void checkWritable() {
            if (objects.streamObjects("").count() > movedObjectCount.get()) {
              throw new LockstepException(ErrorCode.UNAVAILABLE, "the store has moved");
            }
          }
        };
    AccessLog log = new AccessLog(catalog, store, identity, nanos::get);
    log.loadState();
    TokenStore node =
        new TokenStore(log, "admin-token-for-tests", InstantSource.system(), new SecureRandom());
    var _ = createToken(node);
    long sequence = AccessPointer.parseEntry(catalog.read(AccessPointer.PATH)).getSequence();
    // The move happens between the node's check and its next PUT.
    movedObjectCount.set(objects.streamObjects("").count());

    assertThatThrownBy(() -> createToken(node)).hasMessageContaining("the store has moved");
    assertThat(AccessPointer.parseEntry(catalog.read(AccessPointer.PATH)).getSequence())
        .isEqualTo(sequence);
  }

  private static boolean isRefused(TokenStore node, TokenStore.IssuedToken token) {
    return catchThrowable(() -> node.authenticate(token.token())) instanceof LockstepException error
        && error.getCode() == ErrorCode.UNAUTHENTICATED;
  }

  private TokenStore startNode(Catalog nodeCatalog) {
    AccessLog log = new AccessLog(nodeCatalog, store, new FixedStoreIdentity("store"), nanos::get);
    log.loadState();
    return new TokenStore(log, "admin-token-for-tests", InstantSource.system(), new SecureRandom());
  }

  private static void failIf(boolean shouldFail) {
    if (shouldFail) {
      throw new LockstepException(ErrorCode.UNAVAILABLE, "injected failure");
    }
  }

  private static Caller createCaller(Principal principal) {
    return new Caller(principal, ClientConnection.ALWAYS_OPEN, new Cancellation());
  }

  private static TokenStore.IssuedToken createToken(TokenStore node) {
    return node.createToken(ADMIN, "name", Grants.ADMIN);
  }

  private static void assertRefused(TokenStore node, TokenStore.IssuedToken token) {
    assertThatThrownBy(() -> node.authenticate(token.token()))
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHENTICATED);
  }
}
