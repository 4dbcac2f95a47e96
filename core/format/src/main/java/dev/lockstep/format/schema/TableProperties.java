package dev.lockstep.format.schema;

import dev.lockstep.format.Feature;
import dev.lockstep.format.FeatureSet;
import org.jspecify.annotations.Nullable;

/**
 * The clauses of a table that decide which of its rows stay.
 *
 * @param latestByColumnId the column of {@code LATEST BY}, or 0
 */
public record TableProperties(
    int latestByColumnId, @Nullable Ttl ttl, @Nullable MaxFuture maxFuture) {
  public static final TableProperties NONE = new TableProperties(0, null, null);

  public TableProperties withTtl(@Nullable Ttl newTtl) {
    return new TableProperties(latestByColumnId, newTtl, maxFuture);
  }

  public TableProperties withMaxFuture(@Nullable MaxFuture newMaxFuture) {
    return new TableProperties(latestByColumnId, ttl, newMaxFuture);
  }

  public FeatureSet getRequiredFeatures() {
    return (latestByColumnId == 0 ? FeatureSet.NONE : FeatureSet.of(Feature.LATEST_BY))
        .plus(ttl == null ? FeatureSet.NONE : FeatureSet.of(Feature.TTL));
  }
}
