package dev.lockstep.postgres.type;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Maps;
import dev.lockstep.sql.ResultColumn;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A scalar type or a one-dimensional array of it.
 *
 * @param modifier the encoded precision and scale of a NUMERIC, or -1
 */
public record PostgresType(ScalarType scalar, boolean isArray, int modifier) {
  public static final PostgresType TEXT = new PostgresType(ScalarType.TEXT, false, -1);

  public static final int MODIFIER_OFFSET = 4;
  private static final int MAX_CACHED_NAME_LENGTH = 32;
  private static final Cache<String, PostgresType> TYPES_BY_ENGINE_NAME =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(1_000).build();
  private static final Pattern NESTED_TYPE = Pattern.compile("(?s)(STRUCT|MAP|TUPLE)\\(.*|.*]");
  private static final Pattern LIST_SUFFIX = Pattern.compile("\\[\\d*]$");
  private static final Map<Integer, PostgresType> TYPES_BY_OID =
      Maps.uniqueIndex(
          Stream.of(ScalarType.values())
              .flatMap(
                  scalar ->
                      Stream.of(
                          new PostgresType(scalar, false, -1), new PostgresType(scalar, true, -1)))
              .toList(),
          PostgresType::getOid);

  public static Optional<PostgresType> findByOid(int oid) {
    return Optional.ofNullable(TYPES_BY_OID.get(oid));
  }

  /** Maps a type spelled as in {@link ResultColumn}. Structs, maps and nested lists become JSON. */
  public static PostgresType fromEngineName(String type) {
    return type.length() <= MAX_CACHED_NAME_LENGTH
        ? TYPES_BY_ENGINE_NAME.get(type, PostgresType::parseEngineName)
        : parseEngineName(type);
  }

  private static PostgresType parseEngineName(String type) {
    String elementType = LIST_SUFFIX.matcher(type).replaceFirst("");
    if (NESTED_TYPE.matcher(elementType).matches()) {
      return new PostgresType(ScalarType.JSON, false, -1);
    }
    ScalarType scalar = ScalarType.fromEngineName(elementType);
    int modifier =
        scalar != ScalarType.NUMERIC
            ? -1
            : new ResultColumn("", elementType)
                .findColumnType()
                .map(
                    decimal ->
                        (decimal.precision() << Short.SIZE | decimal.scale()) + MODIFIER_OFFSET)
                .orElse(-1);
    return new PostgresType(scalar, !elementType.equals(type), modifier);
  }

  public int getOid() {
    return isArray ? scalar.getArrayOid() : scalar.getOid();
  }

  /** Returns whether a client that expects this type decodes a value of {@code actual} exactly. */
  public boolean canDescribe(PostgresType actual) {
    return getOid() == actual.getOid() && (modifier == -1 || modifier == actual.modifier);
  }

  public int getLength() {
    return isArray ? -1 : scalar.getLength();
  }

  String getSqlName() {
    return scalar.getSqlName() + (isArray ? "[]" : "");
  }

  public String getEngineName() {
    return scalar.getEngineName() + (isArray ? "[]" : "");
  }
}
