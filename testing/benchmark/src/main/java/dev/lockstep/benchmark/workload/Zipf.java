package dev.lockstep.benchmark.workload;

import java.util.Arrays;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** A distribution in which the weight of rank {@code r}, from zero, is {@code (r + 1)^-skew}. */
public final class Zipf {
  private final double[] cumulativeWeights;

  public Zipf(int rankCount, double skew) {
    cumulativeWeights =
        IntStream.rangeClosed(1, rankCount).mapToDouble(rank -> Math.pow(rank, -skew)).toArray();
    for (int rank = 1; rank < rankCount; rank++) {
      cumulativeWeights[rank] += cumulativeWeights[rank - 1];
    }
  }

  /** Returns the probability of a rank below {@code rank}. */
  public double getShareBelow(int rank) {
    return rank == 0 ? 0 : cumulativeWeights[rank - 1] / getTotalWeight();
  }

  public double getShare(int rank) {
    return getShareBelow(rank + 1) - getShareBelow(rank);
  }

  public int sampleRank(RandomGenerator random) {
    int index = Arrays.binarySearch(cumulativeWeights, random.nextDouble(getTotalWeight()));
    return index < 0 ? -index - 1 : index;
  }

  private double getTotalWeight() {
    return cumulativeWeights[cumulativeWeights.length - 1];
  }
}
