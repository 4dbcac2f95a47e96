package dev.lockstep.differential.grammar;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The seeded random choices of one history. */
final class Choices {
  private final SplittableRandom random;

  Choices(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Returns true with a probability of {@code percent} in 100. */
  boolean drawBoolean(int percent) {
    return random.nextInt(100) < percent;
  }

  /** Both bounds are inclusive. */
  int drawInt(int min, int max) {
    return random.nextInt(min, max + 1);
  }

  <T> T pickOne(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }

  String pickOne(String... options) {
    return pickOne(List.of(options));
  }

  /** Returns {@code min} to {@code max} options in random order, or all if there are fewer. */
  <T> List<T> pickSome(List<T> options, int min, int max) {
    List<T> shuffled = new ArrayList<>(options);
    Collections.shuffle(shuffled, random);
    return List.copyOf(shuffled.subList(0, Math.min(shuffled.size(), drawInt(min, max))));
  }

  <T> List<T> generateList(int minSize, int maxSize, Supplier<T> generator) {
    return IntStream.range(0, drawInt(minSize, maxSize)).mapToObj(_ -> generator.get()).toList();
  }
}
