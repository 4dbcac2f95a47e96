package dev.lockstep.postgres.type;

import static com.google.common.base.Preconditions.checkState;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A value of type INTERVAL. The engine delivers one as text. */
record Interval(int months, int days, long micros) {
  private static final int MONTHS_PER_YEAR = 12;
  private static final Pattern ENGINE_FORMAT =
      Pattern.compile(
          "(?:(-?\\d+) years? ?)?(?:(-?\\d+) months? ?)?(?:(-?\\d+) days? ?)?(?:(-?)(\\d+):(\\d+):([\\d.]+))?");

  static Interval parseEngineText(String text) {
    Matcher parts = ENGINE_FORMAT.matcher(text);
    checkState(parts.matches(), "unexpected interval text '%s'", text);
    Duration time =
        parts.group(5) == null
            ? Duration.ZERO
            : Duration.parse(
                "%sPT%sH%sM%sS"
                    .formatted(parts.group(4), parts.group(5), parts.group(6), parts.group(7)));
    return new Interval(
        parseCount(parts.group(1)) * MONTHS_PER_YEAR + parseCount(parts.group(2)),
        parseCount(parts.group(3)),
        TimeUnit.MICROSECONDS.convert(time));
  }

  private static int parseCount(@Nullable String digits) {
    return digits == null ? 0 : Integer.parseInt(digits);
  }

  String toEngineText() {
    return months + " months " + days + " days " + micros + " microseconds";
  }
}
