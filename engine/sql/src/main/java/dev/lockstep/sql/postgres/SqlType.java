package dev.lockstep.sql.postgres;

import com.google.common.base.Ascii;
import dev.lockstep.sql.postgres.cast.OidAliases;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * The type of an expression in both dialects.
 *
 * @param kind the type in PostgreSQL
 * @param engineName the DuckDB type that holds the values
 * @param hasVariableScale whether this is a numeric whose values can differ in scale in PostgreSQL
 */
public record SqlType(Kind kind, String engineName, boolean hasVariableScale) {
  public static final int MAX_PRECISION = 38;

  /** The type of a string literal, a NULL or a parameter, until its context gives it one. */
  public static final SqlType UNKNOWN = new SqlType(Kind.UNKNOWN, "VARCHAR");

  /** Like {@link #UNKNOWN}, for a parameter of type text, each use of which converts that text. */
  public static final SqlType DECLARED_TEXT = new SqlType(Kind.UNKNOWN, "TEXT");

  /** The type of a value that only DuckDB can bind, such as the parameter of a lambda. */
  public static final SqlType OPAQUE = new SqlType(Kind.OTHER, "ANY");

  public static final SqlType BOOLEAN = new SqlType(Kind.BOOLEAN, "BOOLEAN");
  public static final SqlType SMALLINT = new SqlType(Kind.SMALLINT, "SMALLINT");
  public static final SqlType INTEGER = new SqlType(Kind.INTEGER, "INTEGER");
  public static final SqlType BIGINT = new SqlType(Kind.BIGINT, "BIGINT");
  public static final SqlType HUGEINT = new SqlType(Kind.NUMERIC, "HUGEINT");

  /** A numeric without a fixed scale, such as a quotient; see {@link Numerics}. */
  public static final SqlType UNSCALED_NUMERIC = new SqlType(Kind.NUMERIC, "BIGNUM", true);

  /** Substitutes for {@link #UNSCALED_NUMERIC} in a column that other dialects can read. */
  public static final SqlType STORED_NUMERIC = new SqlType(Kind.NUMERIC, "DECIMAL(38,22)", true);

  public static final SqlType REAL = new SqlType(Kind.REAL, "FLOAT");
  public static final SqlType DOUBLE = new SqlType(Kind.DOUBLE, "DOUBLE");
  public static final SqlType TEXT = new SqlType(Kind.TEXT, "VARCHAR");
  public static final SqlType BYTEA = new SqlType(Kind.BYTEA, "BLOB");
  public static final SqlType UUID = new SqlType(Kind.UUID, "UUID");
  public static final SqlType JSON = new SqlType(Kind.JSON, "JSON");
  public static final SqlType JSONB = new SqlType(Kind.JSONB, "JSON");
  public static final SqlType DATE = new SqlType(Kind.DATE, "DATE");
  public static final SqlType TIME = new SqlType(Kind.TIME, "TIME");
  public static final SqlType TIMESTAMP = new SqlType(Kind.TIMESTAMP, "TIMESTAMP");
  public static final SqlType TIMESTAMPTZ = new SqlType(Kind.TIMESTAMPTZ, "TIMESTAMPTZ");
  public static final SqlType INTERVAL = new SqlType(Kind.INTERVAL, "INTERVAL");

  /** Marks a column of a view or a table as PostgreSQL's numeric without a precision. */
  private static final int VARIABLE_SCALE_PRECISION = 37;

  private static final Pattern NUMERIC_KEY_FIELD = Pattern.compile(" BIGNUM[,)\\[]");

  /** A spelling of DuckDB's JSON by which an array type keeps the kind of its elements. */
  private static final String JSONB_ELEMENT_NAME = "json";

  /** PostgreSQL's types. Numbers, and dates and timestamps, are in the order of implicit casts. */
  public enum Kind {
    UNKNOWN,
    BOOLEAN,
    SMALLINT,
    INTEGER,
    BIGINT,
    NUMERIC,
    REAL,
    DOUBLE,
    TEXT,
    BYTEA,
    UUID,
    JSON,
    JSONB,
    DATE,
    TIMESTAMP,
    TIMESTAMPTZ,
    TIME,
    INTERVAL,
    ARRAY,
    /** A type that only DuckDB has, such as a struct. */
    OTHER
  }

  public SqlType(Kind kind, String engineName) {
    this(kind, engineName, false);
  }

  /** Returns the type that DuckDB spells {@code name}. */
  public static SqlType fromEngineName(String name) {
    if (name.endsWith("]")) {
      return fromEngineName(name.substring(0, name.lastIndexOf('['))).toArrayType();
    }
    return switch (name) {
      case "BOOLEAN" -> BOOLEAN;
      case "TINYINT", "UTINYINT", "SMALLINT" -> new SqlType(Kind.SMALLINT, name);
      case "USMALLINT", "INTEGER" -> new SqlType(Kind.INTEGER, name);
      case "UINTEGER", "BIGINT" -> new SqlType(Kind.BIGINT, name);
      case "UBIGINT", "UHUGEINT", "HUGEINT" -> new SqlType(Kind.NUMERIC, name);
      case "BIGNUM" -> UNSCALED_NUMERIC;

      case "FLOAT" -> REAL;
      case "DOUBLE" -> DOUBLE;
      case "VARCHAR" -> TEXT;
      case "varchar", "nvarchar", "string" -> new SqlType(Kind.TEXT, name); // See OidAliases.
      case "BLOB" -> BYTEA;
      case "UUID" -> UUID;
      case "JSON" -> JSON;
      case JSONB_ELEMENT_NAME -> JSONB;
      case "DATE" -> DATE;
      case "TIME" -> TIME;
      case "TIMESTAMP" -> TIMESTAMP;
      case "TIMESTAMPTZ", "TIMESTAMP WITH TIME ZONE" -> TIMESTAMPTZ;
      case "INTERVAL" -> INTERVAL;
      default -> new SqlType(name.startsWith("DECIMAL(") ? Kind.NUMERIC : Kind.OTHER, name);
    };
  }

  public static SqlType ofDecimal(int precision, int scale) {
    return new SqlType(Kind.NUMERIC, "DECIMAL(" + precision + "," + scale + ")");
  }

  public SqlType toArrayType() {
    return equals(OPAQUE)
        ? OPAQUE
        : new SqlType(
            Kind.ARRAY,
            (kind == Kind.JSONB ? JSONB_ELEMENT_NAME : engineName) + "[]",
            hasVariableScale);
  }

  /** Returns the type of the elements of this array type. */
  public SqlType getElementType() {
    SqlType element =
        kind == Kind.ARRAY
            ? fromEngineName(engineName.substring(0, engineName.lastIndexOf('[')))
            : OPAQUE;
    return hasVariableScale ? element.withVariableScale() : element;
  }

  public boolean isInteger() {
    return kind == Kind.SMALLINT || kind == Kind.INTEGER || kind == Kind.BIGINT;
  }

  public boolean isFloat() {
    return kind == Kind.REAL || kind == Kind.DOUBLE;
  }

  public boolean isNumber() {
    return isInteger() || isFloat() || kind == Kind.NUMERIC;
  }

  public boolean isDecimal() {
    return kind == Kind.NUMERIC && engineName.startsWith("DECIMAL(");
  }

  public boolean isJson() {
    return kind == Kind.JSON || kind == Kind.JSONB;
  }

  public boolean isDateOrTimestamp() {
    return kind == Kind.DATE || kind == Kind.TIMESTAMP || kind == Kind.TIMESTAMPTZ;
  }

  public boolean isUnscaled() {
    return equals(UNSCALED_NUMERIC);
  }

  /** Returns whether this is {@link #UNSCALED_NUMERIC} or an array of it. */
  public boolean holdsNumericKeys() {
    return engineName.startsWith(UNSCALED_NUMERIC.engineName);
  }

  /**
   * Returns whether this is a row, or an array of rows, with a field that {@link
   * #holdsNumericKeys}.
   */
  public boolean hasNestedNumericKeys() {
    return engineName.startsWith("STRUCT(") && NUMERIC_KEY_FIELD.matcher(engineName).find();
  }

  public SqlType withVariableScale() {
    return engineName.startsWith("DECIMAL(") ? new SqlType(kind, engineName, true) : this;
  }

  /** Returns the type of a stored column that {@link #decodeStoredType} gives a variable scale. */
  public SqlType encodeStoredType() {
    return ofDecimal(VARIABLE_SCALE_PRECISION, Math.min(getScale(), VARIABLE_SCALE_PRECISION));
  }

  /** Gives a variable scale to a column that CREATE VIEW or CREATE TABLE AS has marked. */
  public SqlType decodeStoredType() {
    if (holdsNumericKeys()) {
      throw DialectException.createUnsupported("a BIGNUM column", "cast it in its view");
    }
    return isDecimal() && getPrecision() == VARIABLE_SCALE_PRECISION ? withVariableScale() : this;
  }

  /** Returns the number of decimal digits that an exact number type can have. */
  public int getPrecision() {
    return switch (kind) {
      case SMALLINT -> 5;
      case INTEGER -> 10;
      case BIGINT -> 19;
      default ->
          isDecimal()
              ? Integer.parseInt(
                  engineName.substring(engineName.indexOf('(') + 1, engineName.indexOf(',')))
              : MAX_PRECISION;
    };
  }

  /** Returns the scale of a DECIMAL, and 0 for any other type. */
  public int getScale() {
    return isDecimal()
        ? Integer.parseInt(
            engineName.substring(engineName.indexOf(',') + 1, engineName.length() - 1).strip())
        : 0;
  }

  /** Returns the name that PostgreSQL uses in error messages. */
  public String getDisplayName() {
    return switch (kind) {
      case DOUBLE -> "double precision";
      case TIME -> "time without time zone";
      case TIMESTAMP -> "timestamp without time zone";
      case TIMESTAMPTZ -> "timestamp with time zone";
      case ARRAY -> getElementType().getDisplayName() + "[]";
      case TEXT -> OidAliases.TYPES.inverse().getOrDefault(this, "text");
      case OTHER -> engineName;
      default -> Ascii.toLowerCase(kind.name());
    };
  }
}
