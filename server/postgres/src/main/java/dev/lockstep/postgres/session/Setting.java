package dev.lockstep.postgres.session;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.input.value.TextValues;
import dev.lockstep.postgres.wire.PostgresException;
import dev.lockstep.postgres.wire.SqlState;
import dev.lockstep.server.service.Limits;
import dev.lockstep.sql.postgres.TimeZones;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The run-time parameters of a session. */
enum Setting {
  VERSION("lockstep.version", "", Syntax.VERSION),
  MIN_VERSION("lockstep.min_version", "", Syntax.VERSION),
  TAG("lockstep.tag", "", Syntax.TEXT),
  TIMESTAMP("lockstep.timestamp", "", Syntax.TIMESTAMP),
  BRANCH("lockstep.branch", "", Syntax.TEXT),
  MAX_STALENESS("lockstep.max_staleness", "", Syntax.OPTIONAL_DURATION),
  STALENESS("lockstep.staleness_ms", "", Syntax.READ_ONLY),
  SNAPSHOT_READS("lockstep.snapshot_reads", "off", Syntax.BOOLEAN),
  IDEMPOTENCY_KEY("lockstep.idempotency_key", "", Syntax.TEXT),
  COMMIT_MESSAGE("lockstep.commit_message", "", Syntax.TEXT),
  READ_VERSION("lockstep.read_version", "", Syntax.READ_ONLY),
  COMMITTED_VERSION("lockstep.committed_version", "", Syntax.READ_ONLY),
  SEARCH_PATH("search_path", "", Syntax.TEXT),
  STATEMENT_TIMEOUT("statement_timeout", "0", Syntax.DURATION),
  IDLE_IN_TRANSACTION_TIMEOUT("idle_in_transaction_session_timeout", "3600000", Syntax.DURATION),
  DEFAULT_READ_ONLY("default_transaction_read_only", "off", Syntax.BOOLEAN),
  READ_ONLY("transaction_read_only", "off", Syntax.BOOLEAN),
  APPLICATION_NAME("application_name", "", Syntax.TEXT),
  TIME_ZONE("TimeZone", "UTC", Syntax.TIME_ZONE),

  // Clients set these as a matter of course. No value changes any behavior.
  CLIENT_MIN_MESSAGES("client_min_messages", "notice", Syntax.TEXT),
  EXTRA_FLOAT_DIGITS("extra_float_digits", "1", Syntax.FLOAT_DIGITS),
  JIT("jit", "off", Syntax.BOOLEAN),
  LOCK_TIMEOUT("lock_timeout", "0", Syntax.DURATION),

  // These have one value. The pattern matches the spellings that it satisfies.
  DEFAULT_ISOLATION(
      "default_transaction_isolation",
      "serializable",
      "serializable|repeatable read|read (un)?committed"),
  ISOLATION(
      "transaction_isolation", "serializable", "serializable|repeatable read|read (un)?committed"),
  BYTEA_OUTPUT("bytea_output", "hex", "hex"),
  CLIENT_ENCODING("client_encoding", "UTF8", "'?(utf-?8|unicode|sql_ascii)'?"),
  DATE_STYLE("DateStyle", "ISO, MDY", "iso(, ?(mdy|us))?"),
  INTERVAL_STYLE("IntervalStyle", "postgres", "postgres"),
  STANDARD_STRINGS("standard_conforming_strings", "on", "on|true"),

  INTEGER_DATETIMES("integer_datetimes", "on", Syntax.READ_ONLY),
  IS_SUPERUSER("is_superuser", "off", Syntax.READ_ONLY),
  MAX_IDENTIFIER_LENGTH("max_identifier_length", "63", Syntax.READ_ONLY),
  MAX_INDEX_KEYS("max_index_keys", "32", Syntax.READ_ONLY),
  SERVER_ENCODING("server_encoding", "UTF8", Syntax.READ_ONLY),
  /** Clients choose their catalog queries by this version. */
  SERVER_VERSION("server_version", "14.0", Syntax.READ_ONLY),
  SERVER_VERSION_NUM("server_version_num", "140000", Syntax.READ_ONLY),
  SESSION_AUTHORIZATION("session_authorization", "lockstep", Syntax.READ_ONLY);

  /** The settings whose values ParameterStatus messages report. */
  static final List<Setting> REPORTED =
      List.of(
          COMMITTED_VERSION,
          APPLICATION_NAME,
          CLIENT_ENCODING,
          DATE_STYLE,
          DEFAULT_READ_ONLY,
          INTEGER_DATETIMES,
          INTERVAL_STYLE,
          IS_SUPERUSER,
          SERVER_ENCODING,
          SERVER_VERSION,
          SESSION_AUTHORIZATION,
          STANDARD_STRINGS,
          TIME_ZONE);

  private static final int MAX_VALUE_LENGTH = 4096;
  private static final Pattern DURATION_PATTERN = Pattern.compile("(\\d{1,9}) ?(ms|s|min|h|d|)");
  private static final Map<String, TimeUnit> TIME_UNITS =
      Map.of(
          "s", TimeUnit.SECONDS, "min", TimeUnit.MINUTES, "h", TimeUnit.HOURS, "d", TimeUnit.DAYS);

  private enum Syntax {
    TEXT,
    BOOLEAN,
    VERSION,
    DURATION,
    OPTIONAL_DURATION,
    TIMESTAMP,
    TIME_ZONE,
    FLOAT_DIGITS,
    FIXED,
    READ_ONLY
  }

  private final String parameterName;
  private final String defaultValue;
  private final Syntax syntax;
  private final String acceptedPattern;

  Setting(String parameterName, String defaultValue, Syntax syntax) {
    this(parameterName, defaultValue, syntax, "");
  }

  Setting(String parameterName, String value, String acceptedPattern) {
    this(parameterName, value, Syntax.FIXED, acceptedPattern);
  }

  Setting(String parameterName, String defaultValue, Syntax syntax, String acceptedPattern) {
    this.parameterName = parameterName;
    this.defaultValue = defaultValue;
    this.syntax = syntax;
    this.acceptedPattern = acceptedPattern;
  }

  static Setting fromName(String name) {
    return Stream.of(values())
        .filter(setting -> Ascii.equalsIgnoreCase(setting.parameterName, name))
        .findFirst()
        .orElseThrow(
            () ->
                SqlState.UNDEFINED_OBJECT.createError(
                    "unrecognized configuration parameter \"%s\"; SHOW ALL lists them", name));
  }

  String getName() {
    return parameterName;
  }

  String getDefaultValue() {
    return defaultValue;
  }

  /** Returns the canonical spelling of {@code value}, or throws if it is invalid. */
  String parseValue(String value) {
    if (value.length() > MAX_VALUE_LENGTH) {
      throw createValueError(value, "at most %d characters".formatted(MAX_VALUE_LENGTH));
    }
    return switch (syntax) {
      case TEXT -> value;
      case BOOLEAN ->
          (Boolean) TextValues.DEFAULT.parseValue(value, ColumnType.of(TypeKind.BOOLEAN))
              ? "on"
              : "off";
      case VERSION -> {
        checkValue(value, "\\d{0,18}|latest", "a version number or 'latest'");
        yield Ascii.equalsIgnoreCase(value, "latest") ? "" : value;
      }
      case DURATION -> Long.toString(parseMillis(value));
      case OPTIONAL_DURATION -> value.isEmpty() ? value : Long.toString(parseMillis(value));
      case TIMESTAMP -> value.isEmpty() ? value : parseTimestamp(value);
      case TIME_ZONE -> parseTimeZone(value);
      case FLOAT_DIGITS -> {
        checkValue(value, "[1-3]", "1, 2 or 3, since a float is always sent with its exact digits");
        yield value;
      }
      case FIXED -> {
        checkValue(
            value, acceptedPattern, "'%s', the only supported value".formatted(defaultValue));
        yield defaultValue;
      }
      case READ_ONLY ->
          throw SqlState.CANT_CHANGE_RUNTIME_PARAM.createError(
              "parameter \"%s\" cannot be changed", parameterName);
    };
  }

  private String parseTimestamp(String value) {
    try {
      return OffsetDateTime.parse(value).toInstant().toString();
    } catch (DateTimeParseException _) {
      throw createValueError(value, "a timestamp such as '2027-01-08T10:00:00Z'");
    }
  }

  boolean isVersionSelector() {
    return this == VERSION
        || this == MIN_VERSION
        || this == TAG
        || this == TIMESTAMP
        || this == BRANCH;
  }

  private String parseTimeZone(String value) {
    // A plain number counts hours east of Greenwich, whereas a POSIX offset counts west.
    if (value.matches("[+-]?(0?\\d|1[0-5])(\\.(0|25|5|75))?")) {
      int seconds = (int) (Double.parseDouble(value) * TimeUnit.HOURS.toSeconds(1));
      return "<%s>%s".formatted(formatOffset(seconds), formatOffset(-seconds));
    }
    return TimeZones.findSessionZone(value)
        .map(
            zone -> zone instanceof ZoneOffset ? Ascii.toUpperCase(value) : TimeZones.getName(zone))
        .orElseThrow(() -> createValueError(value, "a time zone such as 'Europe/Berlin'"));
  }

  private static String formatOffset(int seconds) {
    return ZoneOffset.ofTotalSeconds(seconds).getId().replace(":00", "").replace("Z", "+00");
  }

  private long parseMillis(String value) {
    Matcher matcher = DURATION_PATTERN.matcher(value);
    if (matcher.matches()) {
      long millis =
          TIME_UNITS
              .getOrDefault(matcher.group(2), TimeUnit.MILLISECONDS)
              .toMillis(Long.parseLong(requireNonNull(matcher.group(1))));
      if (millis <= Limits.MAX_TIMEOUT_MS.getValue()) {
        return millis;
      }
    }
    throw createValueError(value, "a duration of at most a day, such as 500 or '30s'");
  }

  private void checkValue(String value, String pattern, String expected) {
    if (!Ascii.toLowerCase(value).matches(pattern)) {
      throw createValueError(value, expected);
    }
  }

  private PostgresException createValueError(String value, String expected) {
    return SqlState.INVALID_PARAMETER_VALUE.createError(
        "invalid value for parameter \"%s\": \"%s\"; expected %s",
        parameterName, Ascii.truncate(value, 100, "..."), expected);
  }
}
