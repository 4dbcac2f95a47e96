package dev.lockstep.server.query;

import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryEngine;
import java.util.Map;
import java.util.Optional;

/** The columns of the tables and views for which generated SQL is valid, as fingerprints. */
public record ExpectedSchemas(Map<TableName, Long> fingerprints) {
  public static final ExpectedSchemas NONE = new ExpectedSchemas(Map.of());

  private static final long ABSENT_FINGERPRINT = 0;

  public ExpectedSchemas {
    fingerprints = Map.copyOf(fingerprints);
  }

  /** {@code schemas} has an empty value for each name that must not exist. */
  public static ExpectedSchemas of(Map<TableName, Optional<RelationSchema>> schemas) {
    return new ExpectedSchemas(
        Maps.transformValues(
            schemas,
            schema -> schema.map(ExpectedSchemas::computeFingerprint).orElse(ABSENT_FINGERPRINT)));
  }

  /** Throws {@code CONFLICT} if a name has another meaning in the snapshot of {@code context}. */
  void checkSnapshot(QueryEngine engine, QueryContext context) {
    fingerprints.forEach(
        (name, fingerprint) -> {
          if (!hasFingerprint(engine, context, name, fingerprint)) {
            throw new LockstepException(
                ErrorCode.CONFLICT,
                "the columns of %s have changed; run the query again".formatted(name));
          }
        });
  }

  private static boolean hasFingerprint(
      QueryEngine engine, QueryContext context, TableName name, long expected) {
    try {
      return computeFingerprint(RelationSchema.describe(engine, context, name)) == expected;
    } catch (LockstepException e) {
      // The query may no longer read the name. If it does, its next translation reports the error.
      return switch (e.getCode()) {
        case TABLE_NOT_FOUND -> expected == ABSENT_FINGERPRINT;
        case INVALID_SQL, PERMISSION_DENIED -> false;
        default -> throw e;
      };
    }
  }

  private static long computeFingerprint(RelationSchema schema) {
    StringBuilder text = new StringBuilder(schema.postgresTemplate());
    schema
        .columns()
        .forEach(
            column -> text.append(column.name()).append('\0').append(column.type()).append('\0'));
    return Hashing.farmHashFingerprint64().hashUnencodedChars(text).asLong();
  }
}
