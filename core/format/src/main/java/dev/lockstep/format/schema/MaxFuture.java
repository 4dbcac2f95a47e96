package dev.lockstep.format.schema;

import dev.lockstep.format.proto.SchemaProtos;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;

/** A write skips the rows whose LATEST BY value is more than {@code unitCount} units ahead. */
public record MaxFuture(int unitCount, Ttl.Unit unit) {
  /** Returns the greatest value that a write at {@code now} keeps, as the class of {@code type}. */
  public Object computeLimit(Instant now, ColumnType type) {
    OffsetDateTime limit =
        now.truncatedTo(ChronoUnit.MICROS)
            .atOffset(ZoneOffset.UTC)
            .plus(unitCount, unit.getChronoUnit());
    return switch (type.kind()) {
      case DATE -> limit.toLocalDate();
      case TIMESTAMP -> limit.toLocalDateTime();
      case TIMESTAMPTZ -> limit.toInstant();
      default -> throw new IllegalArgumentException("type=%s is not temporal".formatted(type));
    };
  }

  /** Returns the expression that follows {@code SET MAX FUTURE}. */
  public String toSql() {
    return "INTERVAL " + unitCount + " " + unit;
  }

  SchemaProtos.MaxFuture toProto() {
    return SchemaProtos.MaxFuture.newBuilder().setUnitCount(unitCount).setUnit(unit.name()).build();
  }

  static MaxFuture fromProto(SchemaProtos.MaxFuture proto) {
    return new MaxFuture(proto.getUnitCount(), Ttl.Unit.valueOf(proto.getUnit()));
  }
}
