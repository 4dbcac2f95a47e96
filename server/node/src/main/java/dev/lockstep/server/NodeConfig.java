package dev.lockstep.server;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Sets;
import com.google.common.net.HostAndPort;
import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.cluster.membership.ShardOptions;
import dev.lockstep.cluster.rpc.RpcSecurity;
import dev.lockstep.common.Zones;
import dev.lockstep.maintenance.compaction.DatasetCompactor;
import dev.lockstep.query.QueryConfig;
import dev.lockstep.server.http.CorsPolicy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a node needs to start. docs/reference/configuration.md describes each setting.
 *
 * @param dataDirectory holds only caches and temporary files
 * @param adminToken accepted besides the issued tokens, with every right
 * @param retention the period of a new warehouse, and the minimum for an existing one
 * @param importPrefixes the {@code s3://bucket/prefix/} locations that imports may reference
 * @param confirmedTime the current time according to an admin, which confirms a clock close to it
 */
public record NodeConfig(
    String name,
    Path dataDirectory,
    Network network,
    Set<Duty> duties,
    String adminToken,
    @Nullable Duration retention,
    List<String> importPrefixes,
    Resources resources,
    Tuning tuning,
    @Nullable Instant confirmedTime,
    String zone) {
  public static final int MIN_SECRET_LENGTH = 16;

  private static final Pattern NAME_PATTERN = Pattern.compile("[\\w.-]{1,64}");
  private static final Pattern TOKEN_PATTERN = Pattern.compile("\\p{Graph}+");

  /** Creates the configuration of a node without a zone or a confirmed time. */
  public NodeConfig(
      String name,
      Path dataDirectory,
      Network network,
      Set<Duty> duties,
      String adminToken,
      @Nullable Duration retention,
      List<String> importPrefixes,
      Resources resources,
      Tuning tuning) {
    this(
        name,
        dataDirectory,
        network,
        duties,
        adminToken,
        retention,
        importPrefixes,
        resources,
        tuning,
        /* confirmedTime= */ null,
        Zones.NONE);
  }

  public NodeConfig {
    checkArgument(
        NAME_PATTERN.matcher(name).matches(),
        "name must be 1 to 64 letters, digits, dots, hyphens or underscores: %s",
        name);
    checkArgument(
        adminToken.length() >= MIN_SECRET_LENGTH && TOKEN_PATTERN.matcher(adminToken).matches(),
        "admin-token must have at least %s printable ASCII characters",
        MIN_SECRET_LENGTH);
    checkArgument(
        retention == null || retention.isPositive(), "retention must be positive: %s", retention);
    Zones.checkName(zone);
    duties = Sets.immutableEnumSet(duties);
    importPrefixes = List.copyOf(importPrefixes);
  }

  /**
   * The node's addresses. Port 0 picks a free port.
   *
   * @param advertisedHost the host under which clients and other nodes reach this node
   * @param security the cluster secret, and the TLS identity for all ports
   */
  public record Network(
      InetAddress listenAddress,
      String advertisedHost,
      int httpPort,
      int pgPort,
      int rpcPort,
      RpcSecurity security,
      CorsPolicy cors) {
    /** Creates the addresses of a node that no browser may call. */
    public Network(
        InetAddress listenAddress,
        String advertisedHost,
        int httpPort,
        int pgPort,
        int rpcPort,
        RpcSecurity security) {
      this(
          listenAddress,
          advertisedHost,
          httpPort,
          pgPort,
          rpcPort,
          security,
          CorsPolicy.NO_ORIGINS);
    }

    public Network {
      checkArgument(
          security.clusterSecret().length() >= MIN_SECRET_LENGTH,
          "cluster-secret must have at least %s characters",
          MIN_SECRET_LENGTH);
    }

    public InetSocketAddress bindPort(int port) {
      return new InetSocketAddress(listenAddress, port);
    }

    /** Returns {@code host:port}, with brackets around an IPv6 address. */
    public String getAdvertisedAddress(int port) {
      return HostAndPort.fromParts(advertisedHost, port).toString();
    }

    public URI getUrl(int port) {
      return URI.create(
          (security.tls() == null ? "http://" : "https://") + getAdvertisedAddress(port));
    }
  }

  /**
   * What queries may use: disk and heap for cached data, memory in DuckDB, and threads. A null
   * {@code memoryCacheBytes} is a share of the heap.
   */
  public record Resources(
      long cacheBytes,
      @Nullable Long memoryCacheBytes,
      long queryMemoryBytes,
      int queryThreadCount) {
    public Resources(long cacheBytes, long queryMemoryBytes, int queryThreadCount) {
      this(cacheBytes, null, queryMemoryBytes, queryThreadCount);
    }

    public Resources {
      long maxBytes = Runtime.getRuntime().maxMemory() / 2;
      checkArgument(
          memoryCacheBytes == null || memoryCacheBytes <= maxBytes,
          "memory-cache-size=%s exceeds half of the heap, %s bytes",
          memoryCacheBytes,
          maxBytes);
      checkArgument(cacheBytes > 0, "cache-size must be positive");
      checkArgument(queryMemoryBytes > 0, "query-memory must be positive");
      checkArgument(queryThreadCount > 0, "query-threads must be positive");
    }
  }

  /** Settings that change speed or logging, never answers. */
  public record Tuning(
      Set<Optimization> disabledOptimizations,
      Duration slowQueryThreshold,
      long compactedFileBytes,
      long fragmentRowsPerCore,
      ShardOptions shards) {

    private static final long MIN_COMPACTED_FILE_BYTES = 4 << 10;
    private static final long MAX_COMPACTED_FILE_BYTES = 256 << 20;

    /** For a node in a JVM that has other work, which a warm-up would only delay. */
    public static final Tuning EMBEDDED =
        new Tuning(Set.of(Optimization.WARM_UP), Duration.ofSeconds(1));

    public Tuning {
      disabledOptimizations = Sets.immutableEnumSet(disabledOptimizations);

      checkArgument(
          compactedFileBytes >= MIN_COMPACTED_FILE_BYTES
              && compactedFileBytes <= MAX_COMPACTED_FILE_BYTES,
          "compacted-file-size=%s is not between 4KiB and 256MiB",
          compactedFileBytes);
      checkArgument(
          fragmentRowsPerCore > 0 && fragmentRowsPerCore <= Integer.MAX_VALUE,
          "fragment-rows=%s is not between 1 and 2^31-1",
          fragmentRowsPerCore);
    }

    public Tuning(Set<Optimization> disabledOptimizations, Duration slowQueryThreshold) {
      this(
          disabledOptimizations,
          slowQueryThreshold,
          DatasetCompactor.DEFAULT_MAX_OUTPUT_BYTES,
          QueryConfig.FRAGMENT_ROWS_PER_CORE,
          ShardOptions.DEFAULT);
    }

    public boolean isEnabled(Optimization optimization) {
      return !disabledOptimizations.contains(optimization);
    }
  }

  @Override
  public String toString() {
    return "NodeConfig[name=%s, network=%s, duties=%s, retention=%s, resources=%s, tuning=%s]"
        .formatted(name, network, duties, retention, resources, tuning);
  }
}
