package dev.lockstep.postgres.type;

import com.google.common.base.Ascii;
import java.util.UUID;

/** The PostgreSQL types that parameters and results can have, with the OIDs of {@code pg_type}. */
public enum ScalarType {
  BOOL(16, 1000, 1, 'B', "boolean", "BOOLEAN"),
  BYTEA(17, 1001, -1, 'U', "bytea", "BLOB"),
  NAME(19, 1003, 64, 'S', "name", "VARCHAR"),
  INT8(20, 1016, 8, 'N', "bigint", "BIGINT"),
  INT2(21, 1005, 2, 'N', "smallint", "SMALLINT"),
  INT4(23, 1007, 4, 'N', "integer", "INTEGER"),
  TEXT(25, 1009, -1, 'S', "text", "VARCHAR"),
  OID(26, 1028, 4, 'N', "oid", "BIGINT"),
  JSON(114, 199, -1, 'U', "json", "JSON"),
  FLOAT4(700, 1021, 4, 'N', "real", "FLOAT"),
  FLOAT8(701, 1022, 8, 'N', "double precision", "DOUBLE"),
  BPCHAR(1042, 1014, -1, 'S', "character", "VARCHAR"),
  VARCHAR(1043, 1015, -1, 'S', "character varying", "VARCHAR"),
  DATE(1082, 1182, 4, 'D', "date", "DATE"),
  TIME(1083, 1183, 8, 'D', "time without time zone", "TIME"),
  TIMESTAMP(1114, 1115, 8, 'D', "timestamp without time zone", "TIMESTAMP"),
  TIMESTAMPTZ(1184, 1185, 8, 'D', "timestamp with time zone", "TIMESTAMPTZ"),
  INTERVAL(1186, 1187, 16, 'T', "interval", "INTERVAL"),
  NUMERIC(1700, 1231, -1, 'N', "numeric", "DECIMAL"),
  UUID(2950, 2951, 16, 'U', "uuid", "UUID"),
  JSONB(3802, 3807, -1, 'U', "jsonb", "JSON");

  private final int oid;
  private final int arrayOid;
  private final int length;
  private final char category;
  private final String sqlName;
  private final String engineName;

  ScalarType(int oid, int arrayOid, int length, char category, String sqlName, String engineName) {
    this.oid = oid;
    this.arrayOid = arrayOid;
    this.length = length;
    this.category = category;
    this.sqlName = sqlName;
    this.engineName = engineName;
  }

  /** Returns the narrowest type that holds every value of the engine's non-list {@code type}. */
  static ScalarType fromEngineName(String type) {
    return switch (type) {
      case "BOOLEAN" -> BOOL;
      case "BLOB" -> BYTEA;
      case "TINYINT", "UTINYINT", "SMALLINT" -> INT2;
      case "USMALLINT", "INTEGER" -> INT4;
      case "UINTEGER", "BIGINT" -> INT8;
      case "UBIGINT", "HUGEINT", "UHUGEINT" -> NUMERIC;
      case "FLOAT" -> FLOAT4;
      case "DOUBLE" -> FLOAT8;
      case "DATE" -> DATE;
      case "TIME" -> TIME;
      case "TIMESTAMP", "TIMESTAMP_S", "TIMESTAMP_MS", "TIMESTAMP_NS" -> TIMESTAMP;
      case "TIMESTAMPTZ" -> TIMESTAMPTZ;
      case "INTERVAL" -> INTERVAL;
      case "UUID" -> UUID;
      case "OID" -> OID;
      case "TEXT" -> TEXT;
      case "JSON" -> JSON;
      default -> type.startsWith("DECIMAL") ? NUMERIC : VARCHAR;
    };
  }

  public int getOid() {
    return oid;
  }

  public int getArrayOid() {
    return arrayOid;
  }

  /** Returns the size of a value in bytes, or -1 if it varies. */
  public int getLength() {
    return length;
  }

  /** Returns {@code pg_type.typcategory}. */
  public char getCategory() {
    return category;
  }

  /** Returns {@code pg_type.typname}. */
  public String getCatalogName() {
    return Ascii.toLowerCase(name());
  }

  /** Returns the name that {@code format_type} shows. */
  public String getSqlName() {
    return sqlName;
  }

  String getEngineName() {
    return engineName;
  }
}
