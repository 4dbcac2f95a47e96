package dev.lockstep.server.auth;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import dev.lockstep.format.Messages;
import dev.lockstep.server.proto.AccessChange;
import dev.lockstep.server.proto.AccessEntry;
import dev.lockstep.server.proto.CopySentinel;
import dev.lockstep.server.proto.IssuerMessage;
import dev.lockstep.server.proto.StoreAddresses;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The result of the entries 1 to {@code sequence} of the {@link AccessLog}.
 *
 * @param issuerSequencesByName the entry that created each issuer; a replacement keeps it
 * @param storeAddresses where the log has been written; anywhere else it may be a backup
 * @param copyId random for a new log, and changes whenever the log is opened as a backup
 */
record AccessState(
    long sequence,
    ImmutableMap<String, StoredToken> tokensById,
    ImmutableMap<String, Issuer> issuersByName,
    ImmutableMap<String, Long> issuerSequencesByName,
    ImmutableMap<String, Quota> quotasBySubject,
    ImmutableSet<String> storeAddresses,
    Optional<CopySentinel> sentinel,
    Optional<String> copyId) {
  static final AccessState EMPTY =
      new AccessState(
          0,
          ImmutableMap.of(),
          ImmutableMap.of(),
          ImmutableMap.of(),
          ImmutableMap.of(),
          ImmutableSet.of(),
          Optional.empty(),
          Optional.empty());

  static AccessChange createAddressChange(Collection<String> addresses) {
    return AccessChange.newBuilder()
        .setStoreAddresses(StoreAddresses.newBuilder().addAllAddresses(addresses))
        .build();
  }

  static AccessChange createCopyChange(String copyId) {
    return AccessChange.newBuilder().setCopyId(copyId).build();
  }

  static AccessChange createSentinelChange(CopySentinel sentinel) {
    return AccessChange.newBuilder().setSentinel(sentinel).build();
  }

  /** Applies the {@code entries} that follow this state. The first may be a snapshot. */
  AccessState applyEntries(List<AccessEntry> entries) {
    if (entries.isEmpty()) {
      return this;
    }
    Map<String, StoredToken> tokens = new LinkedHashMap<>(tokensById);
    Map<String, Issuer> issuers = new LinkedHashMap<>(issuersByName);
    Map<String, Long> issuerSequences = new LinkedHashMap<>(issuerSequencesByName);
    Map<String, Quota> quotas = new LinkedHashMap<>(quotasBySubject);
    Collection<String> addresses = storeAddresses;
    Optional<CopySentinel> lastSentinel = sentinel;
    Optional<String> lastCopyId = copyId;
    for (AccessEntry entry : entries) {
      for (AccessChange change : entry.getChangesList()) {
        switch (change.getKindCase()) {
          case TOKEN ->
              tokens.put(change.getToken().getId(), StoredToken.fromMessage(change.getToken()));
          case REVOKED_TOKEN_ID -> tokens.remove(change.getRevokedTokenId());
          case ISSUER -> {
            IssuerMessage issuer = change.getIssuer();
            issuers.put(issuer.getName(), Issuer.fromMessage(issuer));
            // The first entry of a restored log has the sequence numbers of the original log.
            issuerSequences.putIfAbsent(
                issuer.getName(),
                issuer.hasCreationSequence()
                    ? Math.min(issuer.getCreationSequence(), entry.getSequence())
                    : entry.getSequence());
          }
          case DELETED_ISSUER_NAME -> {
            issuers.remove(change.getDeletedIssuerName());
            issuerSequences.remove(change.getDeletedIssuerName());
          }
          case QUOTA ->
              quotas.put(change.getQuota().getSubject(), Quota.fromMessage(change.getQuota()));
          case DELETED_QUOTA_SUBJECT -> quotas.remove(change.getDeletedQuotaSubject());
          case STORE_ADDRESSES -> addresses = change.getStoreAddresses().getAddressesList();
          case SENTINEL -> lastSentinel = Optional.of(change.getSentinel());
          case COPY_ID -> lastCopyId = Optional.of(change.getCopyId());
          case KIND_NOT_SET -> throw Messages.createUnknownKindError("access change");
        }
      }
    }
    return new AccessState(
        entries.getLast().getSequence(),
        ImmutableMap.copyOf(tokens),
        ImmutableMap.copyOf(issuers),
        ImmutableMap.copyOf(issuerSequences),
        ImmutableMap.copyOf(quotas),
        ImmutableSet.copyOf(addresses),
        lastSentinel,
        lastCopyId);
  }

  /** Returns one change for each token and issuer, which disables it. */
  List<AccessChange> listDisablingChanges() {
    return Stream.concat(
            tokensById.values().stream().map(token -> token.withDisabled(true).toChange()),
            issuersByName.values().stream().map(issuer -> issuer.withDisabled(true).toChange()))
        .toList();
  }

  /** Returns the entry that turns {@link #EMPTY} into this state. */
  AccessEntry toSnapshot() {
    return AccessEntry.newBuilder()
        .setSequence(sequence)
        .addChanges(createAddressChange(storeAddresses))
        .addAllChanges(copyId.stream().map(AccessState::createCopyChange).toList())
        .addAllChanges(sentinel.stream().map(AccessState::createSentinelChange).toList())
        .addAllChanges(tokensById.values().stream().map(StoredToken::toChange).toList())
        .addAllChanges(issuersByName.values().stream().map(this::createSnapshotChange).toList())
        .addAllChanges(quotasBySubject.values().stream().map(Quota::toChange).toList())
        .build();
  }

  private AccessChange createSnapshotChange(Issuer issuer) {
    AccessChange.Builder change = issuer.toChange().toBuilder();
    change
        .getIssuerBuilder()
        .setCreationSequence(requireNonNull(issuerSequencesByName.get(issuer.name())));
    return change.build();
  }
}
