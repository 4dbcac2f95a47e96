package dev.lockstep.commit.warehouse;

/**
 * The witnesses of which a majority must have a root pointer before it is revealed.
 *
 * @param incarnation random, so that no state of a witness outlives the catalog's root entry
 */
public record WitnessSet(long incarnation, int witnessCount) {
  public int getMajority() {
    return witnessCount / 2 + 1;
  }
}
