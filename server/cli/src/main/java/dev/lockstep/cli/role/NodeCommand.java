package dev.lockstep.cli.role;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import dev.lockstep.catalog.zookeeper.ZooKeeperCatalog;
import dev.lockstep.catalog.zookeeper.ZooKeeperCatalogConfig;
import dev.lockstep.catalogserver.WitnessClient;
import dev.lockstep.cli.option.BackendOptions;
import dev.lockstep.cli.option.BackupOptions;
import dev.lockstep.cli.option.ByteSizeConverter;
import dev.lockstep.cli.option.ConfigFileOption;
import dev.lockstep.cli.option.TlsOptions;
import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.cluster.membership.ShardOptions;
import dev.lockstep.cluster.rpc.RpcSecurity;
import dev.lockstep.commit.warehouse.VersionMarker;
import dev.lockstep.common.TlsFiles;
import dev.lockstep.common.Zones;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.iceberg.IcebergApi;
import dev.lockstep.iceberg.importer.ImportApi;
import dev.lockstep.maintenance.compaction.DatasetCompactor;
import dev.lockstep.postgres.PostgresServer;
import dev.lockstep.postgres.SyntheticSessions;
import dev.lockstep.query.QueryConfig;
import dev.lockstep.server.Backends;
import dev.lockstep.server.Node;
import dev.lockstep.server.NodeConfig;
import dev.lockstep.server.Optimization;
import dev.lockstep.server.http.CorsPolicy;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.S3Config;
import dev.lockstep.storage.s3.CopyCheckingSigner;
import dev.lockstep.storage.s3.S3ObjectStore;
import dev.lockstep.storage.s3.S3RequestSigner;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a node until SIGTERM. */
@Command(
    name = "node",
    description = "Run a node, which takes queries and commits.",
    sortOptions = false,
    showDefaultValues = true)
@SuppressWarnings("NullAway.Init") // picocli sets the required options.
public final class NodeCommand implements Callable<Integer> {
  private static final Duration ENDPOINT_CHECK_TIMEOUT = Duration.ofSeconds(2);

  @Mixin final ConfigFileOption config = new ConfigFileOption();

  @Mixin private final BackendOptions backends = new BackendOptions();
  @Mixin private final BackupOptions backups = new BackupOptions();
  @Mixin private final TlsOptions tls = new TlsOptions();

  @Option(names = "--name", required = true, description = "Unique within the cluster.")
  private String name;

  @Option(
      names = "--zone",
      showDefaultValue = CommandLine.Help.Visibility.NEVER,
      description = "Shared by the nodes that can fail together. Replicas spread over the zones.")
  private String zone = Zones.NONE;

  @Option(names = "--data-directory", required = true, description = "For caches and uploads.")
  private Path dataDirectory;

  @Option(names = "--listen-host", defaultValue = "127.0.0.1", description = "The address to bind.")
  private InetAddress listenAddress;

  @Option(
      names = "--advertised-host",
      description = "The host that clients and nodes connect to. Default: the listen host.")
  private @Nullable String advertisedHost;

  @Option(names = "--http-port", description = "The port of the HTTP API.")
  private int httpPort = 7400;

  @Option(names = "--pg-port", description = "The port of the PostgreSQL protocol.")
  private int pgPort = 7401;

  @Option(names = "--rpc-port", description = "The port for other nodes.")
  private int rpcPort = 7402;

  @Option(
      names = "--admin-token",
      required = true,
      showDefaultValue = CommandLine.Help.Visibility.NEVER,
      description = "A token with every right.")
  private String adminToken;

  @Option(
      names = "--duties",
      split = ",",
      defaultValue = "query,ingest,sequencer,maintenance",
      description = "The work that this node takes on.")
  private Set<Duty> duties;

  @Option(
      names = "--retention",
      description =
          "How long a version stays readable after its last use. It never shortens the period"
              + " of an existing warehouse. Default: that period, or 1h for a new warehouse.")
  private @Nullable Duration retention;

  @Option(
      names = "--confirmed-time",
      description =
          "The current time, such as 2027-01-09T12:00:00Z. It lets TTLs count a long downtime of"
              + " the only machine, and has no effect unless the clock is within 15 minutes of it.")
  private @Nullable Instant confirmedTime;

  @Option(
      names = "--cors-origins",
      split = ",",
      description = "The origins, such as https://app.example.com, whose pages may query.")
  private Set<String> corsOrigins = Set.of();

  @Option(
      names = "--import-prefixes",
      split = ",",
      description = "The s3://bucket/prefix/ locations that imports may reference.")
  private List<String> importPrefixes = List.of();

  @Option(
      names = "--cache-size",
      defaultValue = "8GiB",
      converter = ByteSizeConverter.class,
      description = "The disk space for cached data files.")
  private long cacheBytes;

  @Option(
      names = "--memory-cache-size",
      converter = ByteSizeConverter.class,
      description = "The heap for cached data. Default: a third of the heap.")
  private @Nullable Long memoryCacheBytes;

  @Option(
      names = "--query-memory",
      defaultValue = "1536MiB",
      converter = ByteSizeConverter.class,
      description = "DuckDB's memory, in addition to the Java heap.")
  private long queryMemoryBytes;

  @Option(names = "--query-threads", description = "The cores that queries may use. Default: all.")
  private int queryThreadCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--slow-query-threshold",
      defaultValue = "1s",
      description = "Queries that take this long are logged.")
  private Duration slowQueryThreshold;

  @Option(
      names = "--compacted-file-size",
      converter = ByteSizeConverter.class,
      description =
          "The size up to which compaction merges files. Give all nodes the same. Default: 64MiB.")
  private long compactedFileBytes = DatasetCompactor.DEFAULT_MAX_OUTPUT_BYTES;

  @Option(
      names = "--fragment-rows",
      description =
          "The rows per query thread for which an aggregation uses a further node. Default: 1000000.")
  private long fragmentRowsPerCore = QueryConfig.FRAGMENT_ROWS_PER_CORE;

  @Option(
      names = "--shard-size",
      converter = ByteSizeConverter.class,
      description =
          "The recent rows of a dataset, as resident memory, above which it is divided among query nodes. Default: half of the memory for resident tables.")
  private long shardBytes = ShardOptions.DEFAULT.shardBytes();

  @Option(
      names = "--shard-key",
      split = ",",
      paramLabel = "DATASET.COLUMN",
      description =
          "The column that divides a dataset, whose name may contain *. Give all nodes the same. Default: the column that most queries fix.")
  private List<String> shardKeys = List.of();

  @Option(
      names = "--disable",
      split = ",",
      description = "Optimizations to turn off, to measure them: ${COMPLETION-CANDIDATES}.")
  private Set<Optimization> disabledOptimizations = Set.of();

  /** A node, and the clients that are closed after it. */
  public record Running(
      Node node, ObjectStore store, ZooKeeperCatalog catalog, WitnessClient witnesses)
      implements AutoCloseable {
    @Override
    public void close() {
      try (store;
          catalog;
          witnesses) {
        node.close();
      }
    }
  }

  @Override
  public Integer call() {
    Running running = startNode();
    ServerProcess.closeOnShutdown(running);
    running.node().awaitTermination();
    return CommandLine.ExitCode.OK;
  }

  /** Returns once the node serves requests. */
  public Running startNode() {
    NodeConfig nodeConfig = createNodeConfig();
    TlsFiles tlsFiles = nodeConfig.network().security().tls();
    S3Config storeConfig = backends.createStoreConfig();
    ObjectStore store =
        S3ObjectStore.openWithDuplicatePuts(storeConfig, PackId.ROOT, VersionMarker.ROOT);
    ZooKeeperCatalogConfig catalogConfig = backends.createCatalogConfig(tlsFiles);
    ZooKeeperCatalog catalog = ZooKeeperCatalog.connect(catalogConfig);
    WitnessClient witnesses = new WitnessClient(catalog, catalogConfig);
    // Bound first, so that the port accepts connections as soon as the node reports readiness.
    PostgresServer postgres = PostgresServer.bind(nodeConfig.network());
    Node node =
        Node.start(
            nodeConfig,
            new Backends(
                catalog,
                witnesses,
                store,
                storeConfig.endpoints(),
                storeConfig.region(),
                storeConfig.kmsKeyId(),
                endpoints ->
                    S3ObjectStore.open(
                        storeConfig.withEndpoints(endpoints), ENDPOINT_CHECK_TIMEOUT),
                backups.createLocations(storeConfig),
                new CopyCheckingSigner(
                    new S3RequestSigner(storeConfig, store::estimateServerTime),
                    storeConfig,
                    store)),
            services ->
                List.of(
                    IcebergApi.createRouteGroup(services), ImportApi.createRouteGroup(services)),
            SyntheticSessions::new);
    postgres.serve(node.getServices());
    node.addPortDrain(postgres::close);
    return new Running(node, store, catalog, witnesses);
  }

  private NodeConfig createNodeConfig() {
    checkArgument(
        advertisedHost != null || !listenAddress.isAnyLocalAddress(),
        "a wildcard --listen-host needs --advertised-host");
    return new NodeConfig(
        name,
        dataDirectory,
        new NodeConfig.Network(
            listenAddress,
            requireNonNullElse(
                advertisedHost, new InetSocketAddress(listenAddress, 0).getHostString()),
            httpPort,
            pgPort,
            rpcPort,
            new RpcSecurity(backends.getClusterSecret(), tls.getTlsFiles()),
            new CorsPolicy(corsOrigins)),
        duties,
        adminToken,
        retention,
        importPrefixes,
        new NodeConfig.Resources(cacheBytes, memoryCacheBytes, queryMemoryBytes, queryThreadCount),
        new NodeConfig.Tuning(
            disabledOptimizations,
            slowQueryThreshold,
            compactedFileBytes,
            fragmentRowsPerCore,
            new ShardOptions(shardBytes, shardKeys)),
        confirmedTime,
        zone);
  }
}
