package dev.lockstep.executor.expression;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import com.google.common.math.LongMath;
import dev.lockstep.executor.expression.Expression.Call;
import dev.lockstep.executor.expression.ValueType.Kind;
import dev.lockstep.format.schema.Timestamps;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongUnaryOperator;

/**
 * {@code AT TIME ZONE}. The JDK and DuckDB ship different releases of the zone database, so a zone
 * is used only if the JDK's rules have a fingerprint that {@code TimeZonesTest} has compared with
 * DuckDB.
 */
final class TimeZones {
  static final Instant START = Instant.parse("2000-01-01T00:00:00Z");
  static final Instant END = Instant.parse("2060-01-01T00:00:00Z");

  private static final Set<String> VERIFIED_FINGERPRINTS = readFingerprints();
  private static final Map<String, ZoneRules> RULES_BY_NAME = new ConcurrentHashMap<>();
  private static final Map<String, Long> STEPS_BY_NAME = new ConcurrentHashMap<>();
  private static final Set<String> ZONE_NAMES = ZoneId.getAvailableZoneIds();
  private static final long MIN_MICROS = Timestamps.toMicros(START) + EpochTimes.DAY_MICROS;
  private static final long MAX_MICROS = Timestamps.toMicros(END) - EpochTimes.DAY_MICROS;

  private TimeZones() {}

  static Kernel createKernel(Call call) {
    call.checkSignature(call.arguments().size() == 2 && call.getArgumentType(1).isTimestamp());
    ZoneRules rules =
        RULES_BY_NAME.computeIfAbsent(
            call.getConstant(0, String.class),
            name -> {
              checkSupported(ZONE_NAMES.contains(name) && isVerified(name), "time zone");
              return ZoneId.of(name).getRules();
            });
    return Kernel.mapLongs(new Converter(rules, call.type().kind() == Kind.TIMESTAMP))
        .skipInputs(1);
  }

  /**
   * Returns the greatest duration that divides a day, and all offsets and transitions of a
   * supported zone.
   */
  static long getStepMicros(String name) {
    return STEPS_BY_NAME.computeIfAbsent(
        name,
        _ -> {
          ZoneRules rules = ZoneId.of(name).getRules();
          long seconds =
              LongMath.gcd(
                  EpochTimes.DAY_MICROS / EpochTimes.SECOND_MICROS,
                  Math.abs(rules.getOffset(START).getTotalSeconds()));
          for (ZoneOffsetTransition transition : listTransitions(rules)) {
            seconds =
                LongMath.gcd(
                    LongMath.gcd(seconds, transition.toEpochSecond()),
                    Math.abs(transition.getOffsetAfter().getTotalSeconds()));
          }
          return seconds * EpochTimes.SECOND_MICROS;
        });
  }

  static boolean isVerified(String name) {
    return VERIFIED_FINGERPRINTS.contains(computeFingerprint(name));
  }

  static String computeFingerprint(String name) {
    ZoneRules rules = ZoneId.of(name).getRules();
    long hash = rules.getOffset(START).getTotalSeconds();
    for (ZoneOffsetTransition transition : listTransitions(rules)) {
      hash =
          (hash * 31 + transition.toEpochSecond()) * 31
              + transition.getOffsetAfter().getTotalSeconds();
    }
    return name + " " + Long.toHexString(hash);
  }

  static List<ZoneOffsetTransition> listTransitions(ZoneRules rules) {
    List<ZoneOffsetTransition> transitions = new ArrayList<>();
    ZoneOffsetTransition next = rules.nextTransition(START);
    while (next != null && next.getInstant().isBefore(END)) {
      transitions.add(next);
      next = rules.nextTransition(next.getInstant());
    }
    return transitions;
  }

  private static Set<String> readFingerprints() {
    try {
      return Set.copyOf(
          Resources.readLines(Resources.getResource(TimeZones.class, "time-zones.txt"), UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Remembers the offset of the period between two transitions. */
  private static final class Converter implements LongUnaryOperator {
    private final ZoneRules rules;
    private final boolean isToLocal;
    private long periodStart;
    private long periodEnd;
    private long shiftMicros;

    Converter(ZoneRules rules, boolean isToLocal) {
      this.rules = rules;
      this.isToLocal = isToLocal;
    }

    @Override
    public long applyAsLong(long micros) {
      if (micros < periodStart || micros >= periodEnd) {
        checkSupported(
            micros >= MIN_MICROS && micros < MAX_MICROS, "time zone outside 2000 to 2059");
        Instant instant = Timestamps.toInstant(micros);
        shiftMicros =
            isToLocal
                ? rules.getOffset(instant).getTotalSeconds() * EpochTimes.SECOND_MICROS
                : -getLocalOffset(micros).getTotalSeconds() * EpochTimes.SECOND_MICROS;
        // The margin of a day covers the offset of a local time.
        ZoneOffsetTransition previous = rules.previousTransition(instant.plusNanos(1));
        ZoneOffsetTransition next = rules.nextTransition(instant);
        periodStart =
            previous == null
                ? MIN_MICROS
                : Math.max(
                    MIN_MICROS, Timestamps.toMicros(previous.getInstant()) + EpochTimes.DAY_MICROS);
        periodEnd =
            next == null
                ? MAX_MICROS
                : Math.min(
                    MAX_MICROS, Timestamps.toMicros(next.getInstant()) - EpochTimes.DAY_MICROS);
        if (micros < periodStart || micros >= periodEnd) {
          periodEnd = periodStart;
        }
      }
      return micros + shiftMicros;
    }

    /** A skipped time has the offset before its gap, and a repeated time the later one. */
    private ZoneOffset getLocalOffset(long micros) {
      LocalDateTime time = Timestamps.toLocalDateTime(micros);
      ZoneOffsetTransition transition = rules.getTransition(time);
      return transition != null && transition.isOverlap()
          ? transition.getOffsetAfter()
          : rules.getOffset(time);
    }
  }
}
