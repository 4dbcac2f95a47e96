package dev.lockstep.postgres.type;

import java.math.BigDecimal;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;

/** A value of type INTERVAL. The engine delivers one as text. */
record Interval(int months, int days, long micros) {
  private static final int MONTHS_PER_YEAR = 12;
  private static final List<String> DATE_UNITS = List.of(" year", " mon", " day");

  String toEngineText() {
    return months + " months " + days + " days " + micros + " microseconds";
  }

  /** Returns the text in IntervalStyle postgres, where a field after a negative one has a sign. */
  String toPostgresText() {
    StringJoiner text = new StringJoiner(" ");
    int[] counts = {months / MONTHS_PER_YEAR, months % MONTHS_PER_YEAR, days};
    String plusSign = "";
    for (int index = 0; index < counts.length; index++) {
      int count = counts[index];
      if (count != 0) {
        text.add(
            (count > 0 ? plusSign : "") + count + DATE_UNITS.get(index) + (count == 1 ? "" : "s"));
        plusSign = count < 0 ? "+" : "";
      }
    }
    if (micros != 0 || text.length() == 0) {
      text.add((micros < 0 ? "-" : plusSign) + formatTime());
    }
    return text.toString();
  }

  private String formatTime() {
    Duration time = Duration.of(micros, ChronoUnit.MICROS).abs();
    String fraction =
        BigDecimal.valueOf(time.toNanosPart(), 9).stripTrailingZeros().toPlainString();
    return String.format(
        Locale.ROOT,
        "%02d:%02d:%02d%s",
        time.toHours(),
        time.toMinutesPart(),
        time.toSecondsPart(),
        fraction.substring(1));
  }
}
