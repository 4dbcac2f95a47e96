package dev.lockstep.server.auth;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Entry;
import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.catalog.Operation;
import dev.lockstep.catalog.TransactionResult;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.commit.warehouse.Warehouse;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.server.FormerStores;
import dev.lockstep.server.StoreEndpoints;
import dev.lockstep.server.proto.AccessEntry;
import dev.lockstep.server.proto.GrantsMessage;
import dev.lockstep.server.proto.TokenMessage;
import dev.lockstep.storage.CountingObjectStore;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectSummary;
import dev.lockstep.storage.RequestType;
import java.net.URI;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Tokens under failures of the catalog, the store and the nodes. */
class AccessLogTest {
  private static final Principal ADMIN = new Principal("admin", Grants.ADMIN);
  private static final String OLD_ID = "00000000000000aa";
  private static final String OTHER_OLD_ID = "00000000000000bb";

  private final InMemoryCatalog catalog = new InMemoryCatalog();
  private final InMemoryObjectStore objects = new InMemoryObjectStore(/* pageSize= */ 50);
  private final AtomicBoolean losesPutResponse = new AtomicBoolean();
  private final AtomicBoolean failsPuts = new AtomicBoolean();
  private final AtomicBoolean failsGets = new AtomicBoolean();
  private final List<Thread> putThreads = new CopyOnWriteArrayList<>();
  private final AtomicReference<Runnable> nextSentinelListener = new AtomicReference<>(() -> {});
  private final AtomicLong nanos = new AtomicLong();
  private final CountingObjectStore store =
      new CountingObjectStore(
          new ForwardingObjectStore(objects) {
            @Override
            public void putIfAbsent(String key, byte[] content) {
              failIf(failsPuts.get());
              putThreads.add(Thread.currentThread());
              super.putIfAbsent(key, content);
              failIf(key.startsWith("access/log/") && losesPutResponse.getAndSet(false));
              if (key.startsWith("access/sentinels/")) {
                requireNonNull(nextSentinelListener.getAndSet(() -> {})).run();
              }
            }

            @Override
            public byte[] getObject(String key) {
              failIf(failsGets.get());
              return super.getObject(key);
            }
          });

  @Test
  void writesChangesOutsideTheRunQueueOfVirtualThreads() {
    TokenStore node = startNode();
    node.revokeToken(ADMIN, createToken(node).info().id());

    assertThat(putThreads).isNotEmpty().noneMatch(Thread::isVirtual);
  }

  @Test
  void ignoresACatalogFromBeforeTheLastChanges() {
    TokenStore node = startNode();
    TokenStore.IssuedToken revoked = createToken(node);
    TokenStore partitioned = startNodeWithoutWatch();
    ByteString oldPointer = readPointer().value();
    node.revokeToken(ADMIN, revoked.info().id());
    TokenStore.IssuedToken created = createToken(node);

    replacePointer(oldPointer);
    TokenStore restarted = startNode();
    assertRefused(restarted, revoked.token(), ErrorCode.UNAUTHENTICATED);
    assertAccepted(restarted, created.token());

    replacePointer(oldPointer);
    catalog.reconnect();
    nanos.addAndGet(AccessLog.MAX_STATE_AGE.toNanos());
    assertRefused(partitioned, revoked.token(), ErrorCode.UNAUTHENTICATED);
  }

  @Test
  void keepsTokensAndRevocationsInARestoredCatalog() {
    TokenStore node = startNode();
    TokenStore.IssuedToken kept = createToken(node);
    TokenStore.IssuedToken revoked = createToken(node);
    node.revokeToken(ADMIN, revoked.info().id());

    TokenStore restored = startNode(new InMemoryCatalog(), "store");

    assertAccepted(restored, kept.token());
    assertRefused(restored, revoked.token(), ErrorCode.UNAUTHENTICATED);
  }

  @Test
  void disablesTheTokensOfABackupUntilAnAdminEnablesThem() {
    TokenStore node = startNode();
    TokenStore.IssuedToken enabled = createToken(node);
    TokenStore.IssuedToken disabled = createToken(node);
    InMemoryCatalog restoredCatalog = new InMemoryCatalog();

    TokenStore restored = startNode(restoredCatalog, "backup");
    assertRefused(restored, enabled.token(), ErrorCode.UNAUTHENTICATED);
    restored.enableToken(ADMIN, enabled.info().id());

    TokenStore restarted = startNode(restoredCatalog, "backup");
    assertAccepted(restarted, enabled.token());
    assertRefused(restarted, disabled.token(), ErrorCode.UNAUTHENTICATED);
    assertThat(restarted.listTokens(ADMIN))
        .extracting(TokenInfo::disabled)
        .containsExactly(false, true);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void disablesTheTokensOfACopyThatIsWrittenBack(boolean keepsUnchangedObjects) {
    TokenStore node = startNode();
    TokenStore.IssuedToken revoked = createToken(node);
    Map<String, byte[]> copy =
        objects
            .streamObjects("")
            .collect(toMap(ObjectSummary::key, object -> objects.getObject(object.key())));
    node.revokeToken(ADMIN, revoked.info().id());

    var _ =
        objects.deleteObjects(
            objects
                .streamObjects("")
                .map(ObjectSummary::key)
                .filter(key -> !keepsUnchangedObjects || !copy.containsKey(key))
                .toList());
    copy.forEach(objects::putIfAbsent);

    TokenStore restored = startNode(new InMemoryCatalog(), "store");
    assertRefused(restored, revoked.token(), ErrorCode.UNAUTHENTICATED);
    restored.enableToken(ADMIN, revoked.info().id());
    assertAccepted(startNode(new InMemoryCatalog(), "store"), revoked.token());
  }

  @Test
  void givesOnlyACopyANewCopyId() {
    String firstId = startNode().readCopyId().orElseThrow();
    assertThat(startNode(catalog, "moved").readCopyId()).contains(firstId);
    assertThat(startNode(new InMemoryCatalog(), "moved").readCopyId()).contains(firstId);

    String copyId = startNode(new InMemoryCatalog(), "copy").readCopyId().orElseThrow();

    assertThat(copyId).isNotEqualTo(firstId);
    assertThat(startNode(new InMemoryCatalog(), "copy").readCopyId()).contains(copyId);
    assertThat(startNode(new InMemoryCatalog(), "other").readCopyId()).get().isNotEqualTo(copyId);
  }

  @Test
  void opensTheStoreThatAWarehouseHasLeftAsACopy() {
    Warehouse.openWarehouse(catalog, objects, SystemScheduler.INSTANCE);
    String token = createToken(startNode()).token();
    URI formerEndpoint = URI.create("http://former");
    List<URI> newEndpoints = List.of(URI.create("http://new"));
    StoreEndpoints.read(catalog).replaceEndpoints(List.of(formerEndpoint));

    assertThat(FormerStores.markAsCopies(catalog, objects, newEndpoints, _ -> objects)).isEmpty();
    assertAccepted(startNode(new InMemoryCatalog(), "store"), token);

    InMemoryObjectStore newStore = new InMemoryObjectStore();
    assertThat(FormerStores.markAsCopies(catalog, newStore, newEndpoints, _ -> objects)).isEmpty();
    assertRefused(startNode(new InMemoryCatalog(), "store"), token, ErrorCode.UNAUTHENTICATED);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/unreachable-former-store-keeps-tokens.md",
      withExceptions = AssertionError.class)
  void refusesTheTokensOfAStoreThatWasUnreachableDuringTheMove() {
    Warehouse.openWarehouse(catalog, objects, SystemScheduler.INSTANCE);
    String token = createToken(startNode()).token();
    StoreEndpoints.read(catalog).replaceEndpoints(List.of(URI.create("http://former")));

    var _ =
        FormerStores.markAsCopies(
            catalog,
            new InMemoryObjectStore(),
            List.of(URI.create("http://new")),
            _ -> {
              throw new LockstepException(ErrorCode.UNAVAILABLE, "injected failure");
            });

    assertRefused(startNode(new InMemoryCatalog(), "store"), token, ErrorCode.UNAUTHENTICATED);
  }

  @Test
  void givesACopyFromBeforeTheLogAnotherCopyId() {
    Optional<String> originalId = startNode().readCopyId();
    var _ = objects.deleteObjects(objects.streamObjects("").map(ObjectSummary::key).toList());

    assertThat(startNode(new InMemoryCatalog(), "copy").readCopyId()).isNotEqualTo(originalId);
  }

  @Test
  void keepsTheTokensOfAStoreThatMovesWithItsCatalog() {
    String token = createToken(startNode()).token();

    assertAccepted(startNode(catalog, "moved"), token);
    assertAccepted(startNode(new InMemoryCatalog(), "moved"), token);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void importsTheTokensOfEarlierReleasesOnce(boolean crashesAfterImport) {
    var _ = catalog.transact(createCatalogToken(OLD_ID), createCatalogToken(OTHER_OLD_ID));
    if (crashesAfterImport) {
      losesPutResponse.set(true);
      assertThatThrownBy(this::startNode).hasMessage("injected failure");
    }

    startNode().revokeToken(ADMIN, OTHER_OLD_ID);
    assertThat(catalog.list("/tokens")).isEmpty();

    InMemoryCatalog catalogBeforeUpgrade = new InMemoryCatalog();
    var _ = catalogBeforeUpgrade.transact(createCatalogToken(OTHER_OLD_ID));
    TokenStore node = startNode(catalogBeforeUpgrade, "store");
    assertThat(node.authenticate(formatSecret(OLD_ID)).grants().read()).containsExactly("fleet");
    assertRefused(node, formatSecret(OTHER_OLD_ID), ErrorCode.UNAUTHENTICATED);
  }

  @Test
  void completesAnInterruptedRevocationBeforeListingIt() {
    TokenStore node = startNode();
    TokenStore.IssuedToken token = createToken(node);
    TokenStore other = startNodeWithoutWatch();
    losesPutResponse.set(true);
    assertThatThrownBy(() -> node.revokeToken(ADMIN, token.info().id()))
        .hasMessageEndingWith("injected failure");

    assertThat(node.listTokens(ADMIN)).isEmpty();
    assertThat(AccessPointer.parseEntry(Optional.of(readPointer())).getPendingRevocationsList())
        .isEmpty();

    nanos.addAndGet(AccessLog.MAX_STATE_AGE.toNanos());
    assertRefused(other, token.token(), ErrorCode.UNAUTHENTICATED);
  }

  @Test
  void authenticatesAndFollowsARevocationWithoutTheStore() {
    TokenStore node = startNodeWithoutWatch();
    TokenStore.IssuedToken kept = createToken(node);
    TokenStore.IssuedToken revoked = createToken(node);
    TokenStore other = startNodeWithoutWatch();
    node.revokeToken(ADMIN, revoked.info().id());
    store.resetCounts();

    nanos.addAndGet(AccessLog.MAX_STATE_AGE.toNanos());

    assertAccepted(other, kept.token());
    assertRefused(other, revoked.token(), ErrorCode.UNAUTHENTICATED);
    assertThat(store.getRequestCount()).isZero();
  }

  @Test
  void followsTheStoreWithoutTheCatalogWhileItAcceptsWrites() {
    TokenStore node = startNode();
    TokenStore.IssuedToken kept = createToken(node);
    TokenStore.IssuedToken revoked = createToken(node);
    AtomicBoolean isCutOff = new AtomicBoolean();
    AccessLog log =
        createLog(
            Reflection.newProxy(
                Catalog.class,
                (_, method, arguments) -> {
                  failIf(isCutOff.get());
                  return method.invoke(catalog, arguments);
                }),
            "store");
    log.close();
    TokenStore partitioned = openTokens(log);
    isCutOff.set(true);
    node.revokeToken(ADMIN, revoked.info().id());

    nanos.addAndGet(AccessLog.MAX_STATE_AGE.toNanos());

    assertRefused(partitioned, revoked.token(), ErrorCode.UNAUTHENTICATED);
    assertAccepted(partitioned, kept.token());

    // Only the catalog would have a revocation that the store has refused.
    failsPuts.set(true);
    nanos.addAndGet(AccessLog.MAX_STATE_AGE.toNanos());
    assertRefused(partitioned, kept.token(), ErrorCode.UNAVAILABLE);
  }

  @Test
  void stopsAcceptingTokensIfItCannotReadAMissedChange() {
    String token = createToken(startNodeWithoutWatch()).token();
    TokenStore node = startNode();
    failsGets.set(true);
    replacePointer(AccessEntry.newBuilder().setSequence(3).build().toByteString());
    assertAccepted(node, token);

    nanos.addAndGet(AccessLog.MAX_STATE_AGE.toNanos());

    assertRefused(node, token, ErrorCode.UNAVAILABLE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesTokensAfterALostEntryUntilVerificationRepairsIt(boolean hasLaterEntry) {
    TokenStore node = startNode();
    TokenStore.IssuedToken kept = createToken(node);
    TokenStore.IssuedToken revoked = createToken(node);
    node.revokeToken(ADMIN, revoked.info().id());
    if (hasLaterEntry) {
      var _ = createToken(node);
    }
    var _ = objects.deleteObjects(List.of("access/log/0000000000000004"));

    TokenStore restarted = startNode();
    assertRefused(restarted, revoked.token(), ErrorCode.DATA_CORRUPTED);
    assertThatThrownBy(() -> createToken(restarted))
        .hasMessageContaining("access/log/0000000000000004");
    assertThatThrownBy(restarted::verifyObjects)
        .hasMessageContaining("access/log/0000000000000004");

    node.verifyObjects();
    assertAccepted(restarted, kept.token());
    assertRefused(restarted, revoked.token(), ErrorCode.UNAUTHENTICATED);
  }

  @Test
  void keepsEveryConcurrentChangeOfSeveralNodes() {
    List<TokenStore> nodes = List.of(startNode(), startNode(), startNode());

    List<TokenInfo> kept =
        Futures.mapConcurrently(
            IntStream.range(0, 24).boxed().toList(),
            index -> {
              String id = createToken(nodes.get(index % 3)).info().id();
              nodes.get((index + 1) % 3).revokeToken(ADMIN, id);
              return createToken(nodes.get(index % 3)).info();
            },
            Futures.VIRTUAL_THREADS);

    assertThat(startNode().listTokens(ADMIN)).containsExactlyInAnyOrderElementsOf(kept);
  }

  @Test
  void repeatsARevocationWhoseNewSentinelAnotherNodeDeletes() {
    TokenStore node = startNode();
    TokenStore otherNode = startNode();
    String id = createToken(node).info().id();
    String otherId = createToken(otherNode).info().id();
    nextSentinelListener.set(() -> otherNode.revokeToken(ADMIN, otherId));

    node.revokeToken(ADMIN, id);

    assertThat(startNode().listTokens(ADMIN)).isEmpty();
  }

  @Test
  void startsFromTheLastSnapshot() {
    TokenStore node = startNodeWithoutWatch();
    TokenStore.IssuedToken token = createToken(node);
    for (int index = 0; index < 2 * AccessLog.SNAPSHOT_INTERVAL; index++) {
      node.enableToken(ADMIN, token.info().id());
    }
    store.resetCounts();

    assertAccepted(startNode(), token.token());

    assertThat(store.getRequestCount(RequestType.GET)).isEqualTo(3);
    assertThat(objects.streamObjects("access/snapshots/")).hasSize(1);
  }

  /** Returns the catalog write with which an earlier release has issued a token. */
  static Operation createCatalogToken(String id) {
    return new Operation.Create(
        "/tokens/" + id,
        TokenMessage.newBuilder()
            .setName("old")
            .setGrants(GrantsMessage.newBuilder().addRead("fleet"))
            .setSha256(ByteString.copyFrom(StoredToken.hashToken(formatSecret(id)).asBytes()))
            .build()
            .toByteString());
  }

  private static String formatSecret(String id) {
    return "lst_" + id + "_" + "7".repeat(64);
  }

  private TokenStore startNode() {
    return startNode(catalog, "store");
  }

  private TokenStore startNode(Catalog nodeCatalog, String storeAddress) {
    return openTokens(createLog(nodeCatalog, storeAddress));
  }

  private TokenStore startNodeWithoutWatch() {
    AccessLog log = createLog(catalog, "store");
    log.close();
    return openTokens(log);
  }

  private AccessLog createLog(Catalog nodeCatalog, String storeAddress) {
    return new AccessLog(nodeCatalog, store, new FixedStoreIdentity(storeAddress), nanos::get);
  }

  private static TokenStore openTokens(AccessLog log) {
    log.loadState();
    return new TokenStore(log, "admin-token-for-tests", InstantSource.system(), new SecureRandom());
  }

  private static TokenStore.IssuedToken createToken(TokenStore node) {
    return node.createToken(ADMIN, "name", Grants.ADMIN);
  }

  private Entry readPointer() {
    return catalog.read(AccessPointer.PATH).orElseThrow();
  }

  private void replacePointer(ByteString value) {
    assertThat(
            catalog.transact(
                new Operation.Update(AccessPointer.PATH, readPointer().revision(), value)))
        .isInstanceOf(TransactionResult.Applied.class);
  }

  private static void assertAccepted(TokenStore node, String token) {
    assertThat(token).contains(node.authenticate(token).tokenId());
  }

  private static void assertRefused(TokenStore node, String token, ErrorCode code) {
    assertThatThrownBy(() -> node.authenticate(token)).hasFieldOrPropertyWithValue("code", code);
  }

  private static void failIf(boolean shouldFail) {
    if (shouldFail) {
      throw new LockstepException(ErrorCode.UNAVAILABLE, "injected failure");
    }
  }
}
