package dev.lockstep.catalogserver;

import dev.lockstep.catalogserver.MemberStatus.InQuorum;
import dev.lockstep.catalogserver.MemberStatus.OutOfQuorum;
import dev.lockstep.catalogserver.MemberStatus.Unreachable;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** What a starting member must do before it may vote. Choosing a plan does no I/O. */
sealed interface StartupPlan {
  /** Commit a write through the other members, then join them with an empty disk. */
  record Rejoin() implements StartupPlan {}

  /** Create the initial history of a new catalog. */
  record Bootstrap() implements StartupPlan {}

  /** Vote with {@code history}, after copying it from {@code sourceIndex} if that is not itself. */
  record Adopt(int sourceIndex, History history, long acceptedEpoch) implements StartupPlan {}

  record Wait(String reason) implements StartupPlan {}

  /** Chooses the plan of member {@code ownIndex} from the {@code statuses} of all members. */
  static StartupPlan choosePlan(List<MemberStatus> statuses, int ownIndex) {
    if (statuses.contains(new InQuorum())) {
      return new Rejoin();
    }
    Map<Integer, History> histories = new TreeMap<>();
    boolean bootstrapRequested = false;
    for (int index = 0; index < statuses.size(); index++) {
      // Any absent member may hold the only remaining copy of an acknowledged write.
      if (statuses.get(index) instanceof Unreachable(String cause)) {
        return new Wait(
            "there is no quorum, and member %d is unreachable: %s".formatted(index, cause));
      }
      if (statuses.get(index)
          instanceof OutOfQuorum(Optional<History> history, boolean requested, _)) {
        bootstrapRequested |= requested;
        if (history.isPresent()) {
          histories.put(index, history.get());
        }
      }
    }
    if (bootstrapRequested && histories.values().stream().allMatch(History::isInitial)) {
      return new Bootstrap();
    }
    if (histories.size() <= statuses.size() / 2) {
      return new Wait(describeMissingData(histories, statuses.size()));
    }
    return chooseHistory(histories, ownIndex);
  }

  private static StartupPlan chooseHistory(Map<Integer, History> histories, int ownIndex) {
    long catalogCount =
        histories.values().stream()
            .map(History::catalogId)
            .filter(id -> !id.isEmpty())
            .distinct()
            .count();
    if (catalogCount > 1) {
      return new Wait(
          "the members hold different catalogs; empty the data directory of the obsolete one: "
              + histories);
    }
    Map.Entry<Integer, History> source =
        histories.entrySet().stream()
            .max(
                Map.Entry.<Integer, History>comparingByValue(History.ELECTION_ORDER)
                    .thenComparing(Comparator.comparing(entry -> entry.getKey() == ownIndex)))
            .orElseThrow();
    long acceptedEpoch =
        histories.values().stream().mapToLong(History::acceptedEpoch).max().orElseThrow();
    return new Adopt(source.getKey(), source.getValue(), acceptedEpoch);
  }

  private static String describeMissingData(Map<Integer, History> histories, int memberCount) {
    if (histories.isEmpty()) {
      return "no member has data; run 'lockstep catalog bootstrap' on one member, and if this"
          + " catalog had commits, 'lockstep catalog restore' afterwards";
    }
    List<Integer> emptyIndexes =
        IntStream.range(0, memberCount).filter(i -> !histories.containsKey(i)).boxed().toList();
    return ("members %s have no data, and as a majority they may have held the only copies of"
            + " acknowledged writes; return their disks, or move every member's data directory"
            + " away and run 'lockstep catalog bootstrap', then 'lockstep catalog restore'")
        .formatted(emptyIndexes);
  }
}
