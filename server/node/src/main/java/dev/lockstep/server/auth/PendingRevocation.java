package dev.lockstep.server.auth;

import dev.lockstep.server.proto.AccessChange;
import dev.lockstep.server.proto.PendingRevocationMessage;

/**
 * A revocation that the store has not taken yet. Nodes learn it from the {@link AccessPointer},
 * obey it at once, and add it to the log when they can.
 *
 * @param name a token's id, or an issuer's name
 * @param baseSequence a later issuer with that name is not affected
 */
record PendingRevocation(boolean isIssuer, String name, long baseSequence) {
  /** Returns whether {@code state} still accepts what this revokes. */
  boolean appliesTo(AccessState state) {
    return isIssuer
        ? state.issuerSequencesByName().getOrDefault(name, Long.MAX_VALUE) <= baseSequence
        : state.tokensById().containsKey(name);
  }

  PendingRevocation withMinBaseSequence(long sequence) {
    return new PendingRevocation(isIssuer, name, Math.max(baseSequence, sequence));
  }

  boolean isObsoleteIn(AccessState state) {
    return state.sequence() >= baseSequence && !appliesTo(state);
  }

  AccessChange toChange() {
    return isIssuer
        ? AccessChange.newBuilder().setDeletedIssuerName(name).build()
        : AccessChange.newBuilder().setRevokedTokenId(name).build();
  }

  PendingRevocationMessage toMessage() {
    return PendingRevocationMessage.newBuilder()
        .setIsIssuer(isIssuer)
        .setName(name)
        .setBaseSequence(baseSequence)
        .build();
  }

  static PendingRevocation fromMessage(PendingRevocationMessage message) {
    return new PendingRevocation(
        message.getIsIssuer(), message.getName(), message.getBaseSequence());
  }
}
