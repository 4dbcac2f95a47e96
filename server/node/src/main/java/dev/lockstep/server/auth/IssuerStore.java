package dev.lockstep.server.auth;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.server.proto.AccessChange;
import java.util.List;
import java.util.function.Function;

/** Manages the issuers in the {@link AccessLog}. Every method needs an admin. Thread-safe. */
public final class IssuerStore {
  private static final int MAX_ISSUERS = 1_000;

  private final AccessLog log;

  IssuerStore(AccessLog log) {
    this.log = log;
  }

  public List<Issuer> listIssuers(Principal caller) {
    caller.grants().checkAdmin();
    return log.resolveLatest().issuersByName().values().asList();
  }

  public void createIssuer(Principal caller, Issuer issuer) {
    caller.grants().checkAdmin();
    issuer.checkValid();
    log.applyChange(
        state -> {
          if (state.issuersByName().containsKey(issuer.name())) {
            throw new LockstepException(
                ErrorCode.INVALID_REQUEST,
                "issuer '%s' exists; replace or delete it".formatted(issuer.name()));
          }
          if (state.issuersByName().size() >= MAX_ISSUERS) {
            throw new LockstepException(
                ErrorCode.LIMIT_EXCEEDED,
                "MAX_ISSUERS=%d issuers exist; delete unused ones".formatted(MAX_ISSUERS));
          }
          return issuer.toChange();
        });
  }

  /** Replaces all keys and settings of the issuer with the same name. */
  public void replaceIssuer(Principal caller, Issuer issuer) {
    caller.grants().checkAdmin();
    issuer.checkValid();
    changeIssuer(issuer.name(), _ -> issuer.toChange());
  }

  /** Makes an issuer from a backup valid again. */
  public void enableIssuer(Principal caller, String name) {
    caller.grants().checkAdmin();
    changeIssuer(name, issuer -> issuer.withDisabled(false).toChange());
  }

  public void deleteIssuer(Principal caller, String name) {
    caller.grants().checkAdmin();
    log.applyRevocation(
        new PendingRevocation(/* isIssuer= */ true, name, log.getState().sequence()));
    Uninterruptibles.sleepUninterruptibly(TokenStore.REVOCATION_DELIVERY_TIME);
  }

  private static Issuer getIssuer(AccessState state, String name) {
    Issuer issuer = state.issuersByName().get(name);
    if (issuer == null) {
      throw createUnknownIssuerError();
    }
    return issuer;
  }

  static LockstepException createUnknownIssuerError() {
    return new LockstepException(
        ErrorCode.INVALID_REQUEST, "no issuer has this name; list the issuers");
  }

  private void changeIssuer(String name, Function<Issuer, AccessChange> change) {
    log.applyChange(
        state -> {
          if (log.getPendingRevocations().containsIssuer(state, name)) {
            throw createUnknownIssuerError();
          }
          return change.apply(getIssuer(state, name));
        });
    Uninterruptibles.sleepUninterruptibly(TokenStore.REVOCATION_DELIVERY_TIME);
  }
}
