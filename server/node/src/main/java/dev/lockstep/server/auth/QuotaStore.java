package dev.lockstep.server.auth;

import static dev.lockstep.server.auth.Quota.checkRequest;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.server.proto.AccessChange;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Manages the quotas in the {@link AccessLog}. A caller must be an admin. Thread-safe. */
public final class QuotaStore {
  private static final int MAX_QUOTAS = 10_000;
  private static final String ISSUER_PREFIX = "issuer:";
  private static final String TOKEN_PREFIX = "token:";

  private final AccessLog log;

  QuotaStore(AccessLog log) {
    this.log = log;
  }

  /** Returns the quota of {@code tenantId}, or else that of its issuer. Does not block. */
  public @Nullable Quota findQuota(String tenantId) {
    Map<String, Quota> quotas = log.getState().quotasBySubject();
    Quota quota = quotas.get(tenantId);
    return quota == null && !quotas.isEmpty() && tenantId.startsWith(ISSUER_PREFIX)
        ? quotas.get(removeTenant(tenantId))
        : quota;
  }

  public List<Quota> listQuotas(Principal caller) {
    caller.grants().checkAdmin();
    return log.resolveLatest().quotasBySubject().values().asList();
  }

  /** Adds {@code quota}, or replaces all limits of its subject. */
  public void setQuota(Principal caller, Quota quota) {
    caller.grants().checkAdmin();
    quota.checkValid();
    applyChange(
        state -> {
          checkSubjectExists(state, quota.subject());
          checkRequest(
              state.quotasBySubject().size() < MAX_QUOTAS
                  || state.quotasBySubject().containsKey(quota.subject()),
              "MAX_QUOTAS=%d quotas exist; delete unused ones".formatted(MAX_QUOTAS));
          return quota.toChange();
        });
  }

  public void deleteQuota(Principal caller, String subject) {
    caller.grants().checkAdmin();
    applyChange(
        state -> {
          checkRequest(
              state.quotasBySubject().containsKey(subject),
              "no quota has this subject; list the quotas");
          return AccessChange.newBuilder().setDeletedQuotaSubject(subject).build();
        });
  }

  private void applyChange(Function<AccessState, AccessChange> change) {
    log.applyChange(change);
    Uninterruptibles.sleepUninterruptibly(TokenStore.REVOCATION_DELIVERY_TIME);
  }

  /** Refuses a quota that would silently limit nobody. */
  private static void checkSubjectExists(AccessState state, String subject) {
    if (subject.startsWith(ISSUER_PREFIX)) {
      String name = removeTenant(subject).substring(ISSUER_PREFIX.length());
      checkRequest(
          state.issuersByName().containsKey(name),
          "no issuer has the name '%s'; list the issuers".formatted(name));
    } else if (!subject.equals(TOKEN_PREFIX + TokenStore.ADMIN_TOKEN_ID)) {
      checkRequest(
          state.tokensById().values().stream()
              .anyMatch(token -> token.principal().tenantId().equals(subject)),
          "no stored token counts as '%s'; a token counts as its tenant, else its principal, else its id, and a JWT as 'issuer:NAME tenant:ID'"
              .formatted(subject));
    }
  }

  private static String removeTenant(String issuerSubject) {
    int index = issuerSubject.indexOf(" tenant:");
    return index < 0 ? issuerSubject : issuerSubject.substring(0, index);
  }
}
