package dev.lockstep.simulation.check;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import dev.lockstep.commit.KeyState;
import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.simulation.cluster.Cluster;
import dev.lockstep.simulation.cluster.Request;
import dev.lockstep.simulation.cluster.Row;
import dev.lockstep.simulation.cluster.Tables;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The model: the rows that each published version must have, given the requests alone. It judges
 * every version and every answer that a client gets.
 */
public final class History {
  private record StagedAttempt(Request request, long baseVersion) {}

  private final Map<String, StagedAttempt> attemptsById = new HashMap<>();
  private final Set<String> failedAttemptIds = new HashSet<>();
  private final Set<String> committedAttemptIds = new HashSet<>();
  private final Map<String, Outcome> outcomesByKey = new HashMap<>();

  /** By version, then by table. */
  private final List<List<Multiset<Row>>> expectedRows = new ArrayList<>();

  private final Map<Long, List<Dataset>> datasetsByVersion = new HashMap<>();
  private final FreshnessCheck freshness = new FreshnessCheck();

  public History() {
    for (long version = 0; version <= Cluster.SCHEMA_VERSION; version++) {
      expectedRows.add(Collections.nCopies(Tables.TABLE_COUNT, ImmutableMultiset.of()));
    }
  }

  public long getLatestVersion() {
    return expectedRows.size() - 1L;
  }

  public FreshnessCheck getFreshness() {
    return freshness;
  }

  public int countCommits() {
    return committedAttemptIds.size();
  }

  /** Returns the outcome that was published or acknowledged for {@code key}. */
  public Optional<Outcome> findOutcome(String key) {
    return Optional.ofNullable(outcomesByKey.get(key));
  }

  public void recordAttempt(String attemptId, Request request, long baseVersion) {
    attemptsById.put(attemptId, new StagedAttempt(request, baseVersion));
  }

  /** Notes that a writer was told that nothing of {@code attemptId} was or will be applied. */
  public void recordFailure(String attemptId) {
    Promise.IDEMPOTENCY.checkKept(
        !committedAttemptIds.contains(attemptId), "attempt=%s failed but committed", attemptId);
    failedAttemptIds.add(attemptId);
  }

  /** Checks an outcome at the moment at which a node acknowledges it. */
  public void checkOutcome(String key, Outcome outcome) {
    if (outcome instanceof Outcome.Refused) {
      outcomesByKey.putIfAbsent(key, outcome);
    }
    Outcome expected = outcomesByKey.get(key);
    Promise.DURABILITY.checkKept(expected != null, "key=%s got the unpublished %s", key, outcome);
    Promise.IDEMPOTENCY.checkKept(
        outcome.equals(expected), "key=%s got %s after %s", key, outcome, expected);
    if (outcome instanceof Outcome.Committed(long version)) {
      freshness.recordRevealed(version);
    }
  }

  /** Checks a lookup; {@code wasFinished} tells whether the key had an outcome when it started. */
  public void checkKeyState(String key, KeyState state, boolean wasFinished) {
    if (state instanceof KeyState.Finished(Outcome outcome)) {
      checkOutcome(key, outcome);
    } else {
      Promise.IDEMPOTENCY.checkKept(!wasFinished, "key=%s is %s after its outcome", key, state);
    }
  }

  /** Checks references that let a reader skip the root manifest of {@code version}. */
  public void checkDatasets(long version, Collection<Dataset> datasets) {
    List<Dataset> expected = datasetsByVersion.getOrDefault(version, List.of());
    Promise.SNAPSHOT_READ.checkKept(
        expected.containsAll(datasets), "version=%s has %s, not %s", version, expected, datasets);
  }

  void recordDatasets(long version, List<Dataset> datasets) {
    datasetsByVersion.put(version, datasets);
  }

  /** Checks the rows that a reader found in one table. */
  public void checkRead(long version, int tableIndex, List<Row> rows) {
    Promise.SNAPSHOT_READ.checkKept(
        version <= getLatestVersion() && hasRows(version, tableIndex, rows),
        "table=%s at version=%s has rows=%s",
        tableIndex,
        version,
        rows);
  }

  /**
   * Adds the next published version, which has {@code rowsByTable}.
   *
   * @param key the key in the version's log record; empty for maintenance
   * @return the id of the attempt that a user's commit came from
   */
  Optional<String> appendVersion(String key, List<List<Row>> rowsByTable) {
    long version = expectedRows.size();
    List<Multiset<Row>> tables = new ArrayList<>(expectedRows.getLast());
    Optional<String> attemptId = Optional.empty();
    if (!key.isEmpty()) {
      Outcome previous = outcomesByKey.put(key, new Outcome.Committed(version));
      Promise.IDEMPOTENCY.checkKept(previous == null, "key=%s committed after %s", key, previous);
      attemptId =
          rowsByTable.stream()
              .flatMap(List::stream)
              .filter(row -> row.key().equals(key))
              .map(Row::attemptId)
              .findFirst();
      Promise.ATOMICITY.checkKept(attemptId.isPresent(), "key=%s committed no row", key);
      applyAttempt(attemptId.orElseThrow(), tables);
    }
    expectedRows.add(tables);
    for (int index = 0; index < Tables.TABLE_COUNT; index++) {
      List<Row> rows = rowsByTable.get(index);
      Promise.ATOMICITY.checkKept(
          hasRows(version, index, rows), "table=%s, version=%s has rows=%s", index, version, rows);
    }
    return attemptId;
  }

  /** Returns the rows of a table at a published version. */
  Multiset<Row> getRows(long version, int tableIndex) {
    return expectedRows.get((int) version).get(tableIndex);
  }

  private void applyAttempt(String attemptId, List<Multiset<Row>> tables) {
    Promise.IDEMPOTENCY.checkKept(
        !failedAttemptIds.contains(attemptId), "attempt=%s committed after failing", attemptId);
    committedAttemptIds.add(attemptId);
    StagedAttempt attempt = requireNonNull(attemptsById.get(attemptId));
    Request request = attempt.request();
    if (request.readsPartition()) {
      int readIndex = request.tableIndexes().getFirst();
      Multiset<Row> unseen =
          Multisets.difference(tables.get(readIndex), getRows(attempt.baseVersion(), readIndex));
      Promise.CONFLICT_DETECTION.checkKept(
          unseen.stream().noneMatch(row -> row.partition() == request.partition()),
          "%s committed without having seen %s",
          attempt,
          unseen);
    }
    for (int index : request.tableIndexes()) {
      tables.set(
          index,
          ImmutableMultiset.<Row>builder()
              .addAll(tables.get(index))
              .add(request.createRow(attemptId))
              .build());
    }
  }

  private boolean hasRows(long version, int tableIndex, List<Row> rows) {
    return getRows(version, tableIndex).equals(ImmutableMultiset.copyOf(rows));
  }
}
