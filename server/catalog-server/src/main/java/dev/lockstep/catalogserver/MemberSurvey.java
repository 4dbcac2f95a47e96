package dev.lockstep.catalogserver;

import static java.util.Objects.requireNonNull;

import dev.lockstep.catalogserver.MemberStatus.InQuorum;
import dev.lockstep.catalogserver.MemberStatus.OutOfQuorum;
import dev.lockstep.catalogserver.MemberStatus.Unreachable;
import dev.lockstep.common.Futures;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The members whose disks decide how a member may start, and their statuses. A disk can be older
 * than a change of the members, so the list is that of a running quorum, or else that of the most
 * advanced history among the members that it names.
 *
 * @param statuses those of {@code members}
 */
record MemberSurvey(Ensemble ensemble, List<MemberAddress> members, List<MemberStatus> statuses) {
  /** Asks the configured members, and then all others that an answer makes relevant. */
  static MemberSurvey collectReports(
      CatalogServerConfig config, MemberReport own, Function<MemberAddress, MemberReport> fetcher) {
    Map<MemberAddress, MemberReport> reports = new LinkedHashMap<>();
    reports.put(config.getOwnAddress(), own);
    List<MemberAddress> members =
        Stream.concat(
                config.members().stream(),
                own.ensemble().listPossibleVoters().listAddresses().stream())
            .distinct()
            .toList();
    while (true) {
      List<MemberAddress> missing =
          members.stream().filter(member -> !reports.containsKey(member)).toList();
      List<MemberReport> fetched =
          Futures.mapConcurrently(missing, fetcher, Futures.VIRTUAL_THREADS);
      for (int index = 0; index < missing.size(); index++) {
        reports.put(missing.get(index), fetched.get(index));
      }
      Ensemble ensemble = chooseEnsemble(config, own, reports);
      members = ensemble.listPossibleVoters().listAddresses();
      if (reports.keySet().containsAll(members)) {
        return new MemberSurvey(
            ensemble,
            members,
            members.stream()
                .map(member -> getStatus(requireNonNull(reports.get(member)), ensemble))
                .toList());
      }
    }
  }

  private static Ensemble chooseEnsemble(
      CatalogServerConfig config, MemberReport own, Map<MemberAddress, MemberReport> reports) {
    Optional<Ensemble> running =
        reports.values().stream()
            .filter(report -> report.status() instanceof InQuorum)
            .map(MemberReport::ensemble)
            .max(Comparator.comparingLong(ensemble -> ensemble.committed().version()));
    if (running.isPresent()) {
      boolean isJoining = running.get().committed().findId(config.getOwnAddress()).isEmpty();
      return running.get().isChanged() || isJoining
          ? running.get()
          : Ensemble.fromOptions(config.members());
    }
    String ownId = findHistory(own).map(History::catalogId).orElse("");
    return reports.values().stream()
        .filter(
            report ->
                findHistory(report).filter(history -> isOfCatalog(history, ownId)).isPresent())
        .max(
            Comparator.comparing(
                    (MemberReport report) -> findHistory(report).orElseThrow(),
                    History.ELECTION_ORDER)
                .thenComparingLong(report -> report.ensemble().committed().version()))
        .map(MemberReport::ensemble)
        .filter(Ensemble::isChanged)
        .orElse(Ensemble.fromOptions(config.members()));
  }

  private static boolean isOfCatalog(History history, String catalogId) {
    return catalogId.isEmpty()
        || history.catalogId().isEmpty()
        || history.catalogId().equals(catalogId);
  }

  private static Optional<History> findHistory(MemberReport report) {
    return report.status() instanceof OutOfQuorum status ? status.history() : Optional.empty();
  }

  /** While the options decide, members with different lists would count different majorities. */
  private static MemberStatus getStatus(MemberReport report, Ensemble ensemble) {
    List<MemberAddress> reported = report.ensemble().committed().listAddresses();
    List<MemberAddress> expected = ensemble.committed().listAddresses();
    return ensemble.isChanged()
            || report.status() instanceof Unreachable
            || reported.equals(expected)
        ? report.status()
        : new Unreachable(
            "the member is configured with members=%s, expected %s".formatted(reported, expected));
  }
}
