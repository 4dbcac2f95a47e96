package dev.lockstep.commit.warehouse;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The witnesses of which a majority must have a root pointer before it is revealed.
 *
 * @param incarnation random, so that no state of a witness outlives the catalog's root entry
 * @param previousIds the set that this one replaces, until a majority of it is known to refuse its
 *     own incarnation. Up to then, a pointer must reach that majority too.
 */
public record WitnessSet(long incarnation, List<Integer> ids, List<Integer> previousIds) {
  public WitnessSet {
    ids = List.copyOf(ids);
    previousIds = List.copyOf(previousIds);
  }

  /** Creates the set of a catalog whose members have never changed. */
  public WitnessSet(long incarnation, int witnessCount) {
    this(incarnation, IntStream.range(0, witnessCount).boxed().toList(), List.of());
  }

  public int getMajority() {
    return ids.size() / 2 + 1;
  }

  public WitnessSet withoutPrevious() {
    return new WitnessSet(incarnation, ids, List.of());
  }
}
