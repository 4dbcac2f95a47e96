package dev.lockstep.postgres.session;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.postgres.wire.MessageWriter;
import dev.lockstep.postgres.wire.SqlState;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.query.SelectorComments;
import dev.lockstep.sql.postgres.TimeZones;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The settings of one session. As in PostgreSQL, a rollback undoes SET. Not thread-safe. */
final class Settings {
  private static final int VALUE_OVERHEAD_BYTES = 64;
  private static final Splitter PATH_SPLITTER =
      Splitter.on(',').trimResults(CharMatcher.anyOf(" \"")).omitEmptyStrings();
  private static final Set<String> IMPLICIT_SCHEMAS = Set.of("$user", "pg_catalog", "pg_temp");

  /** The values from the startup message, to which RESET returns. */
  private final Map<Setting, String> defaults = new EnumMap<>(Setting.class);

  private final Map<Setting, String> sessionValues = new EnumMap<>(Setting.class);
  private final Map<Setting, String> uncommittedValues = new EnumMap<>(Setting.class);
  private final Map<Setting, String> localValues = new EnumMap<>(Setting.class);
  private final Map<Setting, String> reportedValues = new EnumMap<>(Setting.class);
  private long maxCommittedVersion;

  Settings(Map<String, String> startupValues) {
    startupValues.forEach(
        (name, value) -> {
          Setting setting = Setting.fromName(name);
          defaults.put(setting, setting.parseValue(value));
        });
  }

  String getValue(Setting setting) {
    String value =
        localValues.getOrDefault(
            setting, uncommittedValues.getOrDefault(setting, sessionValues.get(setting)));
    if (value != null) {
      return value;
    }
    return setting == Setting.READ_ONLY ? getValue(Setting.DEFAULT_READ_ONLY) : getDefault(setting);
  }

  private String getDefault(Setting setting) {
    return defaults.getOrDefault(setting, setting.getDefaultValue());
  }

  Map<String, String> getAllValues() {
    Map<String, String> values = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    Stream.of(Setting.values())
        .forEach(setting -> values.put(setting.getName(), getValue(setting)));
    return values;
  }

  /** Sets a value, or the default if it is null. A local value ends with the transaction. */
  void assignValue(Setting setting, @Nullable String value, boolean isLocal) {
    String parsedValue = setting.parseValue(value == null ? getDefault(setting) : value);
    localValues.remove(setting);
    (isLocal || setting == Setting.READ_ONLY ? localValues : uncommittedValues)
        .put(setting, parsedValue);
  }

  /** As in PostgreSQL, the read-only mode of the transaction stays. */
  void resetAllValues() {
    Stream.of(sessionValues, uncommittedValues, localValues)
        .flatMap(values -> values.keySet().stream())
        .filter(setting -> setting != Setting.READ_ONLY)
        .distinct()
        .toList()
        .forEach(setting -> assignValue(setting, null, /* isLocal= */ false));
  }

  /** Returns an action that undoes the later assignments of this transaction. */
  Runnable createRestorer() {
    Map<Setting, String> savedUncommitted = Map.copyOf(uncommittedValues);
    Map<Setting, String> savedLocal = Map.copyOf(localValues);
    return () -> {
      endTransaction(/* isCommitted= */ false);
      uncommittedValues.putAll(savedUncommitted);
      localValues.putAll(savedLocal);
    };
  }

  /** Returns the heap that a result of {@link #createRestorer} keeps. */
  long estimateRestorerBytes() {
    return Stream.concat(uncommittedValues.values().stream(), localValues.values().stream())
        .mapToLong(value -> VALUE_OVERHEAD_BYTES + (long) Character.BYTES * value.length())
        .sum();
  }

  void endTransaction(boolean isCommitted) {
    if (isCommitted) {
      sessionValues.putAll(uncommittedValues);
    }
    uncommittedValues.clear();
    localValues.clear();
  }

  /** Sets a value that clients can only read, and that no rollback or RESET undoes. */
  void recordVersion(Setting setting, long version) {
    defaults.put(setting, Long.toString(version));
    if (setting == Setting.COMMITTED_VERSION) {
      maxCommittedVersion = Math.max(maxCommittedVersion, version);
      // Behind a pooler, the client may not be the one that has received the same value.
      reportedValues.remove(setting);
    }
  }

  /** Returns {@code principal} with the staleness that the session allows. */
  Principal applyMaxStaleness(Principal principal) {
    return principal.requestStaleness(
        findValue(Setting.MAX_STALENESS).map(_ -> getDuration(Setting.MAX_STALENESS)).orElse(null));
  }

  /** Records the staleness of the version that the session has just chosen. */
  void recordStaleness(OptionalLong stalenessMillis) {
    if (stalenessMillis.isEmpty()) {
      defaults.remove(Setting.STALENESS);
      return;
    }
    defaults.put(Setting.STALENESS, Long.toString(stalenessMillis.getAsLong()));
  }

  /**
   * Throws if a read of the latest version has fallen back to one without the session's commits.
   */
  void checkOwnCommits(VersionSelector selector, long version) {
    if (selector instanceof VersionSelector.Latest && version < maxCommittedVersion) {
      throw new LockstepException(
          ErrorCode.UNAVAILABLE,
          "the latest version cannot be confirmed, and version=%d precedes this session's commit of version=%d"
              .formatted(version, maxCommittedVersion));
    }
  }

  /** Forgets the versions of {@link #recordVersion}. The session still reads its own commits. */
  void discardVersions() {
    defaults.remove(Setting.COMMITTED_VERSION);
    defaults.remove(Setting.READ_VERSION);
    defaults.remove(Setting.STALENESS);
  }

  void reportChanges(MessageWriter writer) {
    for (Setting setting : Setting.REPORTED) {
      String value = getValue(setting);
      if (!value.equals(reportedValues.put(setting, value))) {
        writer.sendParameterStatus(setting.getName(), value);
      }
    }
  }

  Optional<String> findValue(Setting setting) {
    return Optional.of(getValue(setting)).filter(value -> !value.isEmpty());
  }

  ZoneId getTimeZone() {
    return TimeZones.findSessionZone(getValue(Setting.TIME_ZONE)).orElseThrow().normalized();
  }

  Duration getDuration(Setting setting) {
    return Duration.ofMillis(Long.parseLong(getValue(setting)));
  }

  List<String> getSearchPath() {
    return PATH_SPLITTER
        .splitToStream(getValue(Setting.SEARCH_PATH))
        .filter(name -> !IMPLICIT_SCHEMAS.contains(name))
        .toList();
  }

  /** Returns the dataset of the names that a translation leaves unqualified. */
  @Nullable String getDefaultDataset() {
    return getSearchPath().stream().findFirst().orElse(null);
  }

  /** Returns the statement timeout, or null for the node's default. */
  @Nullable Duration getStatementTimeout() {
    Duration timeout = getDuration(Setting.STATEMENT_TIMEOUT);
    return timeout.isZero() ? null : timeout;
  }

  /** Combines the session's selector with that of a statement's comments. */
  VersionSelector mergeSelector(VersionSelector selector) {
    VersionSelector merged = SelectorComments.mergeSelectors(getSelector(), selector);
    // A session always reads its own commits.
    return merged instanceof VersionSelector.AtLeast(long minimum)
        ? new VersionSelector.AtLeast(Math.max(minimum, maxCommittedVersion))
        : merged;
  }

  VersionSelector getSelector() {
    Optional<Long> version = findValue(Setting.VERSION).map(Long::valueOf);
    Optional<String> tag = findValue(Setting.TAG);
    Optional<Long> minVersion = findValue(Setting.MIN_VERSION).map(Long::valueOf);
    Optional<Instant> timestamp = findValue(Setting.TIMESTAMP).map(Instant::parse);
    if (Stream.of(version, tag, minVersion, timestamp).filter(Optional::isPresent).count() > 1) {
      throw SqlState.INVALID_PARAMETER_VALUE.createError(
          "more than one of lockstep.version, lockstep.tag, lockstep.timestamp and lockstep.min_version is set; RESET the others");
    }
    return version
        .<VersionSelector>map(VersionSelector.Exact::new)
        .or(() -> tag.map(VersionSelector.Tagged::new))
        .or(() -> timestamp.map(VersionSelector.AsOf::new))
        .or(() -> minVersion.map(VersionSelector.AtLeast::new))
        .orElse(new VersionSelector.Latest());
  }

  boolean isReadOnly() {
    return getValue(Setting.READ_ONLY).equals("on");
  }
}
