package dev.lockstep.common;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;

/** A zone names processes that can fail together. All processes without one share {@link #NONE}. */
public final class Zones {
  public static final String NONE = "";

  private static final Pattern NAME_PATTERN = Pattern.compile("[\\w.-]{0,64}");

  private record Ranked<T>(T element, int indexInZone) {}

  private Zones() {}

  public static void checkName(String zone) {
    checkArgument(
        NAME_PATTERN.matcher(zone).matches(),
        "zone must be at most 64 letters, digits, dots, hyphens or underscores: %s",
        zone);
  }

  /**
   * Reorders {@code ranking} so that each prefix covers the zones as evenly as possible: the best
   * element of each zone, then the second best of each, and so on. The first element stays first.
   */
  public static <T> List<T> interleave(List<T> ranking, Function<T, String> getZone) {
    Multiset<String> seenZones = HashMultiset.create();
    return ranking.stream()
        .map(element -> new Ranked<>(element, seenZones.add(getZone.apply(element), 1)))
        .sorted(Comparator.comparingInt(Ranked::indexInZone))
        .map(Ranked::element)
        .toList();
  }
}
