package dev.lockstep.iceberg;

import com.google.common.primitives.Longs;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.util.Optional;

/** Parses the two values by which an Iceberg client selects a version. */
final class Warehouses {
  static final String LATEST = "latest";

  /** The warehouse and prefix with which each request reads the latest version. */
  static final String LIVE = "live";

  /**
   * Selects a tag whose name would otherwise parse as a number, {@link #LATEST} or {@link #LIVE}.
   */
  private static final String TAG_PREFIX = "tag:";

  private Warehouses() {}

  /** Parses the {@code warehouse} parameter: {@code latest}, a version number or a tag. */
  static VersionSelector parseWarehouse(String warehouse) {
    if (warehouse.isEmpty() || warehouse.equals(LATEST)) {
      return new VersionSelector.Latest();
    }
    if (warehouse.startsWith(TAG_PREFIX)) {
      return new VersionSelector.Tagged(warehouse.substring(TAG_PREFIX.length()));
    }
    return parseVersion(warehouse).orElse(new VersionSelector.Tagged(warehouse));
  }

  /**
   * Parses a path prefix. Only {@link #LIVE} may move, so that no client mixes versions by mistake.
   */
  static VersionSelector parsePrefix(String prefix) {
    if (prefix.equals(LIVE)) {
      return new VersionSelector.Latest();
    }
    return parseVersion(prefix)
        .orElseThrow(
            () ->
                new LockstepException(
                    ErrorCode.INVALID_REQUEST,
                    "prefix '%s' is not a version number; use the prefix that /v1/config returns"
                        .formatted(prefix)));
  }

  private static Optional<VersionSelector> parseVersion(String text) {
    Long version = Longs.tryParse(text);
    return version == null || version < 0 || version == Long.MAX_VALUE
        ? Optional.empty()
        : Optional.of(new VersionSelector.Exact(version));
  }
}
