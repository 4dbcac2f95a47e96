package dev.lockstep.format.shard;

import com.google.common.primitives.Longs;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TableSchema;
import java.util.Optional;
import java.util.UUID;

/** The column by which the tables of a dataset are divided. Its name is normalized. */
public record ShardKey(String columnName, Kind kind) {
  /** Column types whose values have the same encoding. */
  public enum Kind {
    INTEGER,
    TEXT,
    UUID
  }

  public ShardKey {
    columnName = Identifiers.normalize(columnName);
  }

  /** Returns empty if no dataset is divided by a column of this type. */
  public static Optional<ShardKey> fromColumn(Column column) {
    Optional<Kind> kind =
        switch (column.type().kind()) {
          case SMALLINT, INTEGER, BIGINT -> Optional.of(Kind.INTEGER);
          case VARCHAR -> Optional.of(Kind.TEXT);
          case UUID -> Optional.of(Kind.UUID);
          case BOOLEAN,
              FLOAT,
              DOUBLE,
              DECIMAL,
              JSON,
              BLOB,
              DATE,
              TIMESTAMP,
              TIMESTAMPTZ,
              LIST,
              STRUCT,
              MAP ->
              Optional.empty();
        };
    return kind.map(found -> new ShardKey(column.name(), found));
  }

  /**
   * Returns the column that divides a table, or empty if every shard follows it whole. The primary
   * key must contain the column, because an upsert could otherwise move a row to another shard.
   */
  public Optional<Column> findColumn(TableSchema schema) {
    return schema
        .findColumn(columnName)
        .filter(column -> fromColumn(column).filter(this::equals).isPresent())
        .filter(column -> !schema.hasPrimaryKey() || schema.primaryKey().contains(column.id()));
  }

  /** Returns the key that a literal, a parameter or a claim spells, or empty if it is none. */
  public Optional<Value> parseValue(String text) {
    return switch (kind) {
      case INTEGER -> Optional.ofNullable(Longs.tryParse(text)).map(Value::ofLong);
      case TEXT -> Optional.of(Value.ofString(text));
      case UUID -> parseUuid(text);
    };
  }

  private static Optional<Value> parseUuid(String text) {
    try {
      return Optional.of(Value.ofUuid(UUID.fromString(text)));
    } catch (IllegalArgumentException _) {
      return Optional.empty();
    }
  }

  /** Returns the text that {@link #parseValue} converts to {@code value}. */
  public String formatValue(Value value) {
    return switch (kind) {
      case INTEGER -> Long.toString(value.toLong());
      case TEXT -> value.bytes().toStringUtf8();
      case UUID -> {
        var bytes = value.bytes().asReadOnlyByteBuffer();
        yield new UUID(bytes.getLong(), bytes.getLong()).toString();
      }
    };
  }
}
