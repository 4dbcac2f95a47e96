package dev.lockstep.sql.postgres;

import com.github.benmanes.caffeine.cache.Cache;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.stream.Stream;

/** The state of one translation, and the operations from which rules build expressions. */
public final class Context {
  private final Environment environment;
  private final Cache<String, SqlType> probedTypes;

  Context(Environment environment, Cache<String, SqlType> probedTypes) {
    this.environment = environment;
    this.probedTypes = probedTypes;
  }

  public ZoneId getTimeZone() {
    return environment.getTimeZone();
  }

  /** Returns whether the session's zone is UTC, in which DuckDB evaluates every TIMESTAMPTZ. */
  public boolean isUtc() {
    return getTimeZone().normalized().equals(ZoneOffset.UTC);
  }

  /**
   * Substitutes {@code operands} for {@code %s} or {@code %1$s} in a DuckDB expression, which must
   * be valid as an operand. DuckDB infers the type, once for each template and operand types.
   */
  public Expression format(String template, Expression... operands) {
    return Expression.of(
        template.formatted((Object[]) operands),
        () -> {
          TypeProbe probe = new TypeProbe(/* dependsOnValues= */ false);
          return inferType(
              probe, template.formatted(Stream.of(operands).map(probe::addOperand).toArray()));
        });
  }

  /**
   * Like {@link #format(String, Expression...)}, for a template that is known to have {@code type}.
   */
  public Expression format(SqlType type, String template, Expression... operands) {
    return format(template, operands).withType(type);
  }

  /**
   * Returns PostgreSQL's {@code CAST(value AS type)}, which is {@code value} if it has the type.
   */
  public Expression cast(Expression value, SqlType type) {
    return value.getType().equals(type)
        ? value
        : format(type, "CAST(%s AS " + type.engineName() + ")", value);
  }

  /** Gives {@code type} to a literal or a parameter of unknown type. Other values are unchanged. */
  public Expression resolveUnknown(Expression value, SqlType type) {
    return value.getKind() == SqlType.Kind.UNKNOWN ? cast(value, type) : value;
  }

  /** Converts a TIMESTAMPTZ to the TIMESTAMP of the same instant in {@code zone}. */
  public Expression toLocal(Expression instant, ZoneId zone) {
    if (!zone.getRules().isFixedOffset()) {
      return format(
          SqlType.TIMESTAMP, "timezone(%s, %s)", Expression.ofString(zone.getId()), instant);
    }
    return addOffset(format(SqlType.TIMESTAMP, "CAST(%s AS TIMESTAMP)", instant), zone, 1);
  }

  /** Converts a TIMESTAMP in {@code zone} to a TIMESTAMPTZ. */
  public Expression toInstant(Expression local, ZoneId zone) {
    if (!zone.getRules().isFixedOffset()) {
      return format(
          SqlType.TIMESTAMPTZ, "timezone(%s, %s)", Expression.ofString(zone.getId()), local);
    }
    return format(SqlType.TIMESTAMPTZ, "CAST(%s AS TIMESTAMPTZ)", addOffset(local, zone, -1));
  }

  private Expression addOffset(Expression timestamp, ZoneId zone, int sign) {
    int seconds = sign * zone.getRules().getOffset(Instant.EPOCH).getTotalSeconds();
    return seconds == 0
        ? timestamp
        : format(
            SqlType.TIMESTAMP, "(%s + to_seconds(%s))", timestamp, Expression.ofInteger(seconds));
  }

  /** Returns an expression that fails the statement when a row evaluates it. */
  public Expression raiseError(String sqlState, String message) {
    return format(SqlType.UNKNOWN, "error(%s)", Expression.ofString(sqlState + ": " + message));
  }

  SqlType inferType(TypeProbe probe, String operation) {
    String key = probe.renderKey(operation);
    SqlType type = probedTypes.getIfPresent(key);
    if (type == null) {
      type = environment.describeQuery(probe.renderQuery(operation)).getFirst().type();
      probedTypes.put(key, type);
    }
    return type;
  }
}
