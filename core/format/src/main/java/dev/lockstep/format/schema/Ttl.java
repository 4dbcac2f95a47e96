package dev.lockstep.format.schema;

import com.google.common.primitives.Ints;
import dev.lockstep.format.proto.SchemaProtos;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;

/** Rows expire once the value of {@code columnId} is older than {@code unitCount} units. */
public record Ttl(int columnId, int unitCount, Unit unit) {
  private static final Duration MAX_DURATION = ChronoUnit.MILLENNIA.getDuration();

  /** The unit of the interval. Its name is stored. */
  public enum Unit {
    SECOND(ChronoUnit.SECONDS),
    MINUTE(ChronoUnit.MINUTES),
    HOUR(ChronoUnit.HOURS),
    DAY(ChronoUnit.DAYS),
    WEEK(ChronoUnit.WEEKS),
    MONTH(ChronoUnit.MONTHS),
    YEAR(ChronoUnit.YEARS);

    private final ChronoUnit chronoUnit;

    Unit(ChronoUnit chronoUnit) {
      this.chronoUnit = chronoUnit;
    }

    ChronoUnit getChronoUnit() {
      return chronoUnit;
    }

    public int getMaxCount() {
      return Ints.saturatedCast(MAX_DURATION.dividedBy(chronoUnit.getDuration()));
    }
  }

  /** Returns the time before which values have expired at {@code now}. Months are those of UTC. */
  public Instant computeCutoff(Instant now) {
    return now.atOffset(ZoneOffset.UTC).minus(unitCount, unit.chronoUnit).toInstant();
  }

  public Duration estimateDuration() {
    return unit.chronoUnit.getDuration().multipliedBy(unitCount);
  }

  /** Returns the expression that follows {@code SET TTL}. */
  public String toSql(TableSchema schema) {
    return toSql(schema.getColumn(columnId).name());
  }

  public String toSql(String columnName) {
    return Identifiers.quote(columnName) + " + INTERVAL " + unitCount + " " + unit;
  }

  SchemaProtos.Ttl toProto() {
    return SchemaProtos.Ttl.newBuilder()
        .setColumnId(columnId)
        .setUnitCount(unitCount)
        .setUnit(unit.name())
        .build();
  }

  static Ttl fromProto(SchemaProtos.Ttl proto) {
    return new Ttl(proto.getColumnId(), proto.getUnitCount(), Unit.valueOf(proto.getUnit()));
  }
}
