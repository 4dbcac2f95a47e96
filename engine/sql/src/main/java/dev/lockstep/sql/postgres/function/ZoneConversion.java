package dev.lockstep.sql.postgres.function;

import static dev.lockstep.sql.postgres.SqlType.TEXT;
import static dev.lockstep.sql.postgres.SqlType.TIMESTAMP;
import static dev.lockstep.sql.postgres.SqlType.TIMESTAMPTZ;
import static dev.lockstep.sql.postgres.function.Templates.expandTemplate;
import static dev.lockstep.sql.postgres.function.Templates.failIf;
import static dev.lockstep.sql.postgres.function.Templates.resolveArgument;

import dev.lockstep.sql.postgres.Call;
import dev.lockstep.sql.postgres.Context;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SqlType.Kind;
import dev.lockstep.sql.postgres.TimeZones;
import java.time.ZoneId;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Converts between instants and the local timestamps of one time zone. */
record ZoneConversion(
    UnaryOperator<Expression> toLocal, UnaryOperator<Expression> toInstant, boolean isFixedOffset) {
  static ZoneConversion fromZone(Context context, ZoneId zone) {
    return new ZoneConversion(
        instant -> context.toLocal(instant, zone),
        local -> context.toInstant(local, zone),
        zone.getRules().isFixedOffset());
  }

  static ZoneConversion fromArgument(Call call, int index) {
    Expression zone = resolveArgument(call, index, TEXT);
    if (zone.getKind() == Kind.INTERVAL) {
      return new ZoneConversion(
          instant -> expandTemplate(TIMESTAMP, "(CAST(%s AS TIMESTAMP) + %s)", instant, zone),
          local -> expandTemplate(TIMESTAMPTZ, "CAST(%s - %s AS TIMESTAMPTZ)", local, zone),
          true);
    }
    Optional<String> name = zone.findConstant();
    if (name.isPresent()) {
      return fromZone(
          call.context(),
          TimeZones.findZone(name.get())
              .orElseThrow(
                  () ->
                      new DialectException(
                          "22023", "time zone \"" + name.get() + "\" not recognized")));
    }
    // DuckDB gives abbreviations and offsets other meanings.
    Expression checkedZone =
        expandTemplate(
            TEXT,
            failIf(
                "NOT contains(%1$s, '/') AND upper(%1$s) NOT IN ('UTC', 'GMT')",
                "0A000: a computed time zone abbreviation or offset is not supported; use a name such as Europe/London",
                "%1$s"),
            zone);
    return new ZoneConversion(
        instant -> expandTemplate(TIMESTAMP, "timezone(%s, %s)", checkedZone, instant),
        local -> expandTemplate(TIMESTAMPTZ, "timezone(%s, %s)", checkedZone, local),
        false);
  }
}
