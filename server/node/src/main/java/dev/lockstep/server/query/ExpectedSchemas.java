package dev.lockstep.server.query;

import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryEngine;
import java.util.Map;

/** The columns of the tables and views for which generated SQL is valid, as fingerprints. */
public record ExpectedSchemas(Map<TableName, Long> fingerprints) {
  public static final ExpectedSchemas NONE = new ExpectedSchemas(Map.of());

  public ExpectedSchemas {
    fingerprints = Map.copyOf(fingerprints);
  }

  public static ExpectedSchemas of(Map<TableName, RelationSchema> schemas) {
    return new ExpectedSchemas(Maps.transformValues(schemas, ExpectedSchemas::computeFingerprint));
  }

  /** Throws {@code CONFLICT} if a relation has other columns in the snapshot of {@code context}. */
  void checkSnapshot(QueryEngine engine, QueryContext context) {
    fingerprints.forEach(
        (name, fingerprint) -> {
          if (computeFingerprint(RelationSchema.describe(engine, context, name)) != fingerprint) {
            throw new LockstepException(
                ErrorCode.CONFLICT,
                "the columns of %s have changed; run the query again".formatted(name));
          }
        });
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
