package dev.lockstep.server.auth;

import dev.lockstep.server.proto.AccessEntry;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The pending revocations that this node has seen. Only the log removes one, so the order in which
 * pointers arrive does not matter. Thread-safe.
 */
final class PendingRevocations {
  private record Subject(boolean isIssuer, String name) {}

  private final Map<Subject, PendingRevocation> revocations = new ConcurrentHashMap<>();

  void addRevocation(PendingRevocation revocation) {
    revocations.merge(
        new Subject(revocation.isIssuer(), revocation.name()),
        revocation,
        (first, second) -> first.baseSequence() >= second.baseSequence() ? first : second);
  }

  void addRevocations(AccessEntry pointer) {
    pointer
        .getPendingRevocationsList()
        .forEach(message -> addRevocation(PendingRevocation.fromMessage(message)));
  }

  boolean containsToken(String id) {
    return revocations.containsKey(new Subject(/* isIssuer= */ false, id));
  }

  boolean containsIssuer(AccessState state, String name) {
    PendingRevocation revocation = revocations.get(new Subject(/* isIssuer= */ true, name));
    return revocation != null && revocation.appliesTo(state);
  }

  boolean areAllObsoleteIn(AccessState state) {
    return revocations.values().stream().allMatch(each -> each.isObsoleteIn(state));
  }

  /** Returns those that {@code state} lacks. */
  List<PendingRevocation> listApplicable(AccessState state) {
    return revocations.values().stream().filter(each -> each.appliesTo(state)).toList();
  }
}
