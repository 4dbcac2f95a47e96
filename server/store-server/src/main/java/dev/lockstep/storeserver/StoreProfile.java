package dev.lockstep.storeserver;

import dev.lockstep.storeserver.traffic.LatencyModel;
import dev.lockstep.storeserver.traffic.TrafficLimits;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;

/** The S3 performance that a store imitates. */
public enum StoreProfile {
  NONE("none"),
  S3("s3"),
  S3_SLOW("s3-slow"),
  S3_COLD("s3-cold");

  private static final long BYTES_PER_SECOND = 80_000_000;
  private static final int WRITES_PER_SECOND = 3_500;
  private static final int READS_PER_SECOND = 5_500;

  /** AWS documents only that scaling is gradual. */
  private static final Duration COLD_SPLIT_DELAY = Duration.ofMinutes(5);

  private final String profileName;

  StoreProfile(String profileName) {
    this.profileName = profileName;
  }

  /** Parses {@code none}, {@code s3}, {@code s3-slow} or {@code s3-cold}. */
  public static StoreProfile parse(String name) {
    return Arrays.stream(values())
        .filter(profile -> profile.profileName.equalsIgnoreCase(name))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "store profile '%s' is not one of %s"
                        .formatted(name, Arrays.toString(values()))));
  }

  Optional<TrafficLimits> getLimits() {
    return switch (this) {
      case NONE -> Optional.empty();
      case S3, S3_COLD -> createLimits(new LatencyModel(30, 120), new LatencyModel(25, 100));
      case S3_SLOW -> createLimits(new LatencyModel(60, 200), new LatencyModel(30, 115));
    };
  }

  @Override
  public String toString() {
    return profileName;
  }

  private Optional<TrafficLimits> createLimits(LatencyModel write, LatencyModel read) {
    return Optional.of(
        new TrafficLimits(
            write,
            read,
            BYTES_PER_SECOND,
            WRITES_PER_SECOND,
            READS_PER_SECOND,
            this == S3_COLD ? COLD_SPLIT_DELAY : Duration.ZERO));
  }
}
