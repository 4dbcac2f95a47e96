package dev.lockstep.input;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import dev.lockstep.parquet.InvalidInputException;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneOffsetTransition;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The input options that turn local times and epoch numbers into instants.
 *
 * @param zone the zone of values without an offset in TIMESTAMPTZ columns; UTC if null
 * @param epochUnit the unit of numbers in timestamp columns, which are refused if it is null
 */
public record TimeOptions(
    @Nullable ZoneId zone, AmbiguousTimes ambiguousTimes, @Nullable ChronoUnit epochUnit) {
  public static final TimeOptions DEFAULT = new TimeOptions(null, AmbiguousTimes.ERROR, null);
  public static final List<String> NAMES = List.of("time_zone", "ambiguous_times", "epoch_unit");

  private static final Map<String, ChronoUnit> UNITS_BY_NAME =
      Map.of(
          "s", ChronoUnit.SECONDS,
          "ms", ChronoUnit.MILLIS,
          "us", ChronoUnit.MICROS,
          "ns", ChronoUnit.NANOS);

  /** Which of two instants a local time means that a change of the clocks skips or repeats. */
  public enum AmbiguousTimes {
    ERROR,
    EARLIER,
    LATER
  }

  static TimeOptions parse(Map<String, String> options) {
    String zone = options.get("time_zone");
    String ambiguousTimes = options.getOrDefault("ambiguous_times", "error");
    String unit = options.get("epoch_unit");
    checkArgument(
        ambiguousTimes.matches("(?i)error|earlier|later"),
        "ambiguous_times must be error, earlier or later");
    checkArgument(
        zone != null || !options.containsKey("ambiguous_times"), "ambiguous_times needs time_zone");
    checkArgument(
        unit == null || UNITS_BY_NAME.containsKey(unit), "epoch_unit must be s, ms, us or ns");
    return new TimeOptions(
        zone == null ? null : ZoneId.of(zone),
        AmbiguousTimes.valueOf(Ascii.toUpperCase(ambiguousTimes)),
        unit == null ? null : UNITS_BY_NAME.get(unit));
  }

  /** Returns the offset of a value that has none. */
  public ZoneOffset resolveOffset(LocalDateTime time) {
    if (zone == null) {
      return ZoneOffset.UTC;
    }
    ZoneOffsetTransition transition = zone.getRules().getTransition(time);
    if (transition == null) {
      return zone.getRules().getOffset(time);
    }
    // The greater offset gives the earlier instant, and sorts first.
    List<ZoneOffset> offsets =
        Stream.of(transition.getOffsetBefore(), transition.getOffsetAfter()).sorted().toList();
    return switch (ambiguousTimes) {
      case EARLIER -> offsets.getFirst();
      case LATER -> offsets.getLast();
      case ERROR ->
          throw new InvalidInputException(
              "a change of the clocks in time_zone=%s %s it; write its offset, or set the option ambiguous_times to earlier or later"
                  .formatted(zone, transition.isGap() ? "skips" : "repeats"));
    };
  }

  /** See {@link InputOptions#toFingerprintText}. */
  public String toFingerprintText() {
    return (zone == null ? "" : "timeZone=" + zone + "ambiguousTimes=" + ambiguousTimes)
        + (epochUnit == null ? "" : "epochUnit=" + epochUnit.name());
  }
}
