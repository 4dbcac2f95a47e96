package dev.lockstep.benchmark.flood;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A constant load.
 *
 * @param load {@link #SATURATION}, queries per second, or a multiple of the capacity, such as 5x
 */
public record Phase(String load, Duration duration) {
  /** Clients that wait for their answers. Their throughput is the capacity. */
  static final String SATURATION = "max";

  private static final Pattern SYNTAX =
      Pattern.compile("(max|\\d+(?:\\.\\d+)?x?):([1-9]\\d{0,4})s");

  public static Phase parse(String text) {
    Matcher matcher = SYNTAX.matcher(text);
    checkArgument(
        matcher.matches(), "phase '%s' is not of the form max:10s, 1000:10s or 5x:10s", text);
    return new Phase(
        requireNonNull(matcher.group(1)),
        Duration.ofSeconds(Long.parseLong(requireNonNull(matcher.group(2)))));
  }

  boolean isClosedLoop() {
    return load.equals(SATURATION);
  }

  /** Returns the arrivals per second of an open-loop phase. */
  double computeRate(double capacity) {
    if (!load.endsWith("x")) {
      return Double.parseDouble(load);
    }
    checkArgument(capacity > 0, "load=%s needs an earlier phase with load=%s", load, SATURATION);
    return capacity * Double.parseDouble(load.substring(0, load.length() - 1));
  }
}
