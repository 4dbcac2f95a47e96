package dev.lockstep.duckdb;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import org.duckdb.DuckDBWritableVector;
import org.jspecify.annotations.Nullable;

/** One column of the chunk that a {@link RowSource} is filling. */
public final class VectorWriter {
  private final DuckDBWritableVector vector;

  VectorWriter(DuckDBWritableVector vector) {
    this.vector = vector;
  }

  /** Writes UTF-8 text or nulls from the first row on, several times as fast as one by one. */
  public void writeTexts(byte[][] texts) {
    vector.setStringUtf8Batch(0, texts);
  }

  /** Writes a canonical Java value. */
  public void writeValue(int rowIndex, @Nullable Object value) {
    switch (value) {
      case null -> vector.setNull(rowIndex);
      case Boolean bool -> vector.setBoolean(rowIndex, bool);
      case Short number -> vector.setShort(rowIndex, number);
      case Integer number -> vector.setInt(rowIndex, number);
      case Long number -> vector.setLong(rowIndex, number);
      case Float number -> vector.setFloat(rowIndex, number);
      case Double number -> vector.setDouble(rowIndex, number);
      case LocalDate date -> vector.setDate(rowIndex, date);
      case LocalDateTime time -> vector.setTimestamp(rowIndex, time);
      case Instant instant -> vector.setOffsetDateTime(rowIndex, instant.atOffset(ZoneOffset.UTC));
      case BigDecimal number -> vector.setBigDecimal(rowIndex, number);
      default -> vector.setString(rowIndex, value.toString());
    }
  }
}
