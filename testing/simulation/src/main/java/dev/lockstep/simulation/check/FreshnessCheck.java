package dev.lockstep.simulation.check;

import dev.lockstep.simulation.cluster.Witnesses;
import java.util.Map;
import java.util.TreeMap;

/**
 * Tracks the greatest version that a client was told of, and checks that no majority of the
 * witnesses could answer with an older one, whether or not a reader asks at that moment.
 */
public final class FreshnessCheck {
  private final Map<Integer, Long> versionsByWitness = new TreeMap<>();
  private long revealedVersion;

  public long getRevealedVersion() {
    return revealedVersion;
  }

  public void recordRevealed(long version) {
    revealedVersion = Math.max(revealedVersion, version);
    checkMajority();
  }

  public void recordWitness(int witnessIndex, long version) {
    versionsByWitness.put(witnessIndex, version);
    checkMajority();
  }

  public void removeWitness(int witnessIndex) {
    versionsByWitness.remove(witnessIndex);
  }

  public boolean hasWitnessBelow(long minVersion) {
    return versionsByWitness.values().stream().anyMatch(version -> version < minVersion);
  }

  /** Returns whether a read of the latest version could now return one below {@code minVersion}. */
  boolean isMajorityBelow(long minVersion) {
    return versionsByWitness.values().stream().filter(version -> version < minVersion).count()
        > Witnesses.WITNESS_COUNT / 2;
  }

  private void checkMajority() {
    Promise.FRESHNESS.checkKept(
        !isMajorityBelow(revealedVersion),
        "version=%s was revealed, but the witnesses have %s",
        revealedVersion,
        versionsByWitness);
  }
}
