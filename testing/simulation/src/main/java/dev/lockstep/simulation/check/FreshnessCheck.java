package dev.lockstep.simulation.check;

import dev.lockstep.commit.warehouse.WitnessSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Tracks the greatest version that a client was told of, and checks that no majority of the
 * witnesses could answer with an older one, whether or not a reader asks at that moment.
 */
public final class FreshnessCheck {
  private record State(long incarnation, long version) {}

  private final Map<Integer, State> statesByWitness = new TreeMap<>();

  /** Every set that a root entry has named. A node that was paused may still read from any. */
  private final Map<Long, WitnessSet> setsByIncarnation = new TreeMap<>();

  private long revealedVersion;

  public long getRevealedVersion() {
    return revealedVersion;
  }

  public void recordRevealed(long version) {
    revealedVersion = Math.max(revealedVersion, version);
    checkMajority();
  }

  void recordWitnessSet(WitnessSet witnesses) {
    setsByIncarnation.put(witnesses.incarnation(), witnesses);
  }

  public void recordWitness(int witnessIndex, long incarnation, long version) {
    statesByWitness.put(witnessIndex, new State(incarnation, version));
    checkMajority();
  }

  public void removeWitness(int witnessIndex) {
    statesByWitness.remove(witnessIndex);
  }

  public boolean hasWitnessBelow(long minVersion) {
    return statesByWitness.values().stream().anyMatch(state -> state.version < minVersion);
  }

  /** Returns whether a read of the latest version could now return one below {@code minVersion}. */
  boolean isMajorityBelow(long minVersion) {
    return setsByIncarnation.values().stream()
        .anyMatch(set -> countBelow(set, minVersion) >= set.getMajority());
  }

  private long countBelow(WitnessSet witnesses, long minVersion) {
    return witnesses.ids().stream()
        .flatMap(id -> Stream.ofNullable(statesByWitness.get(id)))
        .filter(state -> state.incarnation == witnesses.incarnation() && state.version < minVersion)
        .count();
  }

  private void checkMajority() {
    Promise.FRESHNESS.checkKept(
        !isMajorityBelow(revealedVersion),
        "version=%s was revealed, but the witnesses have %s",
        revealedVersion,
        statesByWitness);
  }
}
