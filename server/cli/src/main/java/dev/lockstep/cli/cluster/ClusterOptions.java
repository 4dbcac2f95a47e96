package dev.lockstep.cli.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.catalogserver.CatalogServerConfig;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The shape of a local cluster.
 *
 * @param storeCount 0 to use an external store, which {@code nodeOptions} must then name
 * @param basePort the first of the 1,000 ports that the cluster may use, or {@link #ANY_PORT}
 * @param nodeOptions options of the {@code node} command, without dashes, that override the
 *     generated ones
 * @param jvmOptions JVM options that override the generated ones in every process
 * @param zoneCount the zones that each role's processes are assigned to in turn, or 0 for none
 */
public record ClusterOptions(
    int nodeCount,
    int catalogCount,
    int storeCount,
    String storeProfile,
    int basePort,
    Map<String, String> nodeOptions,
    List<String> jvmOptions,
    int zoneCount) {
  private static final List<String> STORE_PROFILES = List.of("none", "s3", "s3-slow", "s3-cold");

  public static final int ANY_PORT = 0;
  public static final ClusterOptions DEFAULTS =
      new ClusterOptions(2, 3, 1, "none", ANY_PORT, Map.of(), List.of(), 0);

  static final int PORT_COUNT = 1000;
  static final int MAX_NODE_COUNT = 200;
  static final int MAX_STORE_COUNT = 100;

  public ClusterOptions {
    nodeOptions = Map.copyOf(nodeOptions);
    jvmOptions = List.copyOf(jvmOptions);
    checkRange("--zones", zoneCount, 0, MAX_NODE_COUNT);
    checkRange("--nodes", nodeCount, 0, MAX_NODE_COUNT);
    checkArgument(
        CatalogServerConfig.MEMBER_COUNTS.contains(catalogCount),
        "--catalog-nodes=%s must be 1, 3 or 5",
        catalogCount);
    checkRange("--store-nodes", storeCount, 0, MAX_STORE_COUNT);
    checkArgument(
        storeCount > 0 || nodeOptions.containsKey("store"),
        "--store-nodes=0 needs an external --store");
    checkArgument(
        STORE_PROFILES.contains(storeProfile),
        "--store-profile=%s must be one of %s",
        storeProfile,
        STORE_PROFILES);
    if (basePort != ANY_PORT) {
      checkRange("--base-port", basePort, 1024, 65536 - PORT_COUNT);
    }
  }

  public ClusterOptions withProcessCounts(int nodes, int catalogMembers, int stores) {
    return new ClusterOptions(
        nodes, catalogMembers, stores, storeProfile, basePort, nodeOptions, jvmOptions, zoneCount);
  }

  public ClusterOptions withStoreProfile(String profile) {
    return new ClusterOptions(
        nodeCount, catalogCount, storeCount, profile, basePort, nodeOptions, jvmOptions, zoneCount);
  }

  public ClusterOptions withBasePort(int port) {
    return new ClusterOptions(
        nodeCount,
        catalogCount,
        storeCount,
        storeProfile,
        port,
        nodeOptions,
        jvmOptions,
        zoneCount);
  }

  public ClusterOptions withRetention(Duration retention) {
    checkArgument(retention.isPositive(), "--retention must be positive");
    return withNodeOptions(Map.of("retention", retention.toMillis() + "ms"));
  }

  /** Adds {@code options} to the node options, replacing those of the same name. */
  public ClusterOptions withNodeOptions(Map<String, String> options) {
    Map<String, String> merged = new HashMap<>(nodeOptions);
    merged.putAll(options);
    return new ClusterOptions(
        nodeCount, catalogCount, storeCount, storeProfile, basePort, merged, jvmOptions, zoneCount);
  }

  public ClusterOptions withJvmOptions(List<String> options) {
    return new ClusterOptions(
        nodeCount,
        catalogCount,
        storeCount,
        storeProfile,
        basePort,
        nodeOptions,
        options,
        zoneCount);
  }

  public ClusterOptions withZoneCount(int count) {
    return new ClusterOptions(
        nodeCount,
        catalogCount,
        storeCount,
        storeProfile,
        basePort,
        nodeOptions,
        jvmOptions,
        count);
  }

  /** Returns the zone of the process that has {@code processIndex} among those of its role. */
  public Optional<String> findZone(int processIndex) {
    return zoneCount == 0 ? Optional.empty() : Optional.of("zone-" + processIndex % zoneCount);
  }

  private static void checkRange(String option, int value, int min, int max) {
    checkArgument(
        value >= min && value <= max, "%s=%s must be between %s and %s", option, value, min, max);
  }
}
