package dev.lockstep.storeserver.replication;

import com.google.common.collect.Comparators;
import dev.lockstep.storeserver.proto.Ballot;
import java.util.Comparator;

/** The order of ballots. */
final class Ballots {
  static final Comparator<Ballot> ORDER =
      Comparator.comparingLong(Ballot::getRound).thenComparingLong(Ballot::getProposerId);

  private Ballots() {}

  static boolean isBelow(Ballot left, Ballot right) {
    return ORDER.compare(left, right) < 0;
  }

  static Ballot getMax(Ballot left, Ballot right) {
    return Comparators.max(left, right, ORDER);
  }
}
