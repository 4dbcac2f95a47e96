package dev.lockstep.server.auth;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.base.Splitter;
import com.ongres.scram.client.ScramClient;
import com.ongres.scram.common.exception.ScramException;
import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.server.TestCluster;
import dev.lockstep.storage.InMemoryObjectStore;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class TokenStoreTest {
  private static final String ADMIN_TOKEN = "admin-token-for-tests";
  private static final Grants FLEET_READER = new Grants(false, Set.of("Fleet"), Set.of());

  private final InMemoryCatalog catalog = new InMemoryCatalog();
  private final InMemoryObjectStore objects = new InMemoryObjectStore();
  private Instant now = Instant.parse("2027-01-07T12:00:00Z");
  private final TokenStore store = createStore();
  private final TokenStore otherNode = createStore();
  private final Principal admin = store.authenticate(ADMIN_TOKEN);

  private TokenStore createStore() {
    return new TokenStore(
        new AccessLog(catalog, objects, new FixedStoreIdentity("store"), () -> 0),
        ADMIN_TOKEN,
        () -> now,
        new SecureRandom());
  }

  private static void assertFails(Runnable action, ErrorCode code) {
    assertThatThrownBy(action::run).hasFieldOrPropertyWithValue("code", code);
  }

  @Test
  void acceptsANewTokenOnEveryNodeUntilItIsRevoked() {
    TokenStore.IssuedToken issued = store.createToken(admin, "dashboards", FLEET_READER);
    Principal principal = otherNode.authenticate(issued.token());
    assertThat(principal.grants().canRead("FLEET")).isTrue();
    assertThat(principal.grants().canWrite("fleet")).isFalse();
    assertThat(principal.grants().canRead("billing")).isFalse();

    store.revokeToken(admin, issued.info().id());

    TestCluster.waitUntil(() -> catchThrowable(() -> otherNode.checkNotRevoked(principal)) != null);

    assertFails(() -> otherNode.authenticate(issued.token()), ErrorCode.UNAUTHENTICATED);
    assertFails(() -> otherNode.checkNotRevoked(principal), ErrorCode.UNAUTHENTICATED);
  }

  @Test
  void keepsClaimsAndRefusesATokenFromItsExpiryOn() {
    Grants grants = FLEET_READER.withClaims(Map.of("tenant", "7")).withPrincipal("portal");
    Instant expiresAt = now.plusSeconds(60);
    String token = store.createToken(admin, "tenant", grants, expiresAt).token();
    Principal principal = createStore().authenticate(token);
    assertThat(principal.grants().claims()).isEqualTo(Map.of("tenant", "7"));

    now = expiresAt;

    assertFails(() -> otherNode.authenticate(token), ErrorCode.UNAUTHENTICATED);
    assertFails(() -> store.checkNotRevoked(principal), ErrorCode.UNAUTHENTICATED);
  }

  @Test
  void refusesATokenBeyondTheLimitUntilOneIsRevoked() {
    for (int index = 2; index < TokenStore.MAX_TOKENS; index++) {
      var _ = catalog.transact(AccessLogTest.createCatalogToken("%016x".formatted(index)));
    }
    String id = store.createToken(admin, "first", FLEET_READER).info().id();
    otherNode.createToken(admin, "last", FLEET_READER);

    assertFails(
        () -> otherNode.createToken(admin, "extra", FLEET_READER), ErrorCode.LIMIT_EXCEEDED);
    store.revokeToken(admin, id);
    assertThat(otherNode.createToken(admin, "extra", FLEET_READER).token()).isNotEmpty();
  }

  @Test
  void refusesAKnownIdWithAnotherSecret() {
    String id = store.createToken(admin, "dashboards", FLEET_READER).info().id();

    assertFails(
        () -> store.authenticate("lst_" + id + "_" + "0".repeat(64)), ErrorCode.UNAUTHENTICATED);
  }

  @Test
  void storesNoSecret() {
    TokenStore.IssuedToken issued = store.createToken(admin, "dashboards", FLEET_READER);
    String secret = issued.token().substring(issued.token().lastIndexOf('_') + 1);

    assertThat(new String(objects.getObject("access/log/0000000000000002"), UTF_8))
        .contains("dashboards")
        .doesNotContain(secret);
    assertThat(issued.toString()).doesNotContain(secret);
  }

  @Test
  void letsOnlyAnAdminManageTokens() {
    Grants writer = new Grants(false, Set.of(), Set.of(Grants.ALL_DATASETS));
    Principal principal = store.authenticate(store.createToken(admin, "ingest", writer).token());

    assertFails(() -> store.createToken(principal, "x", writer), ErrorCode.PERMISSION_DENIED);
    assertFails(() -> store.listTokens(principal), ErrorCode.PERMISSION_DENIED);
    assertFails(
        () -> store.revokeToken(principal, principal.tokenId()), ErrorCode.PERMISSION_DENIED);
  }

  @Test
  void completesScramWithAnIndependentClient() throws ScramException {
    store.createToken(admin, "other", Grants.ADMIN);
    TokenStore.IssuedToken issued = store.createToken(admin, "grafana", FLEET_READER);

    assertThat(logInWithScram(issued.token()).tokenId()).isEqualTo(issued.info().id());
    assertThat(logInWithScram(ADMIN_TOKEN)).isEqualTo(admin);
    assertThatThrownBy(() -> logInWithScram("wrong-password"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHENTICATED);
  }

  @Test
  void followsTheTokensOfOtherNodesInScramLogins() throws ScramException {
    TokenStore.IssuedToken first = otherNode.createToken(admin, "first", FLEET_READER);
    assertThat(logInWithScram(first.token()).tokenId()).isEqualTo(first.info().id());

    TokenStore.IssuedToken second = otherNode.createToken(admin, "second", FLEET_READER);
    otherNode.revokeToken(admin, first.info().id());

    assertThatThrownBy(() -> logInWithScram(first.token()))
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHENTICATED);
    assertThat(logInWithScram(second.token()).tokenId()).isEqualTo(second.info().id());
  }

  private Principal logInWithScram(String password) throws ScramException {
    Base64.Encoder base64 = Base64.getEncoder();
    ScramClient client =
        ScramClient.builder()
            .advertisedMechanisms(List.of("SCRAM-SHA-256"))
            .username("lockstep")
            .password(password.toCharArray())
            .nonceSupplier(() -> "client")
            .build();
    String clientFirstBare = client.clientFirstMessage().toString().substring("n,,".length());
    String serverFirst =
        "r=clientserver,s=%s,i=%d"
            .formatted(
                base64.encodeToString(ScramVerifier.SALT.toByteArray()),
                ScramVerifier.ITERATION_COUNT);
    client.serverFirstMessage(serverFirst);
    List<String> clientFinal =
        Splitter.on(",p=").splitToList(client.clientFinalMessage().toString());

    TokenStore.ScramLogin login =
        otherNode.authenticateScram(
            String.join(",", clientFirstBare, serverFirst, clientFinal.getFirst()),
            Base64.getDecoder().decode(clientFinal.getLast()));

    client.serverFinalMessage("v=" + base64.encodeToString(login.serverSignature().toByteArray()));
    return login.principal();
  }
}
