package dev.lockstep.cli.option;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import com.google.common.hash.Hashing;
import dev.lockstep.catalog.zookeeper.ZooKeeperCatalogConfig;
import dev.lockstep.common.TlsFiles;
import dev.lockstep.storage.S3Config;
import dev.lockstep.storage.S3Credentials;
import dev.lockstep.storage.StoreLocation;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** How a process reaches the catalog and the object store. */
@SuppressWarnings("NullAway.Init") // picocli sets the required options.
public final class BackendOptions {
  @Option(names = "--catalog", required = true, description = "ZooKeeper's host:port,...[/chroot].")
  private String catalogAddress;

  @Option(
      names = "--catalog-secret",
      showDefaultValue = CommandLine.Help.Visibility.NEVER,
      description = "The password of the catalog. Default: derived from the cluster secret.")
  private @Nullable String catalogSecret;

  // Not marked as required, because `catalog restore` can do with the catalog secret alone.
  @Option(
      names = "--cluster-secret",
      showDefaultValue = CommandLine.Help.Visibility.NEVER,
      description = "Required. Authenticates nodes to each other.")
  private @Nullable String clusterSecret;

  @Option(
      names = "--catalog-tls",
      arity = "1",
      description = "false if the catalog has a plaintext port although this process uses TLS.")
  private boolean usesCatalogTls = true;

  @Option(names = "--store", required = true, description = "The warehouse, s3://bucket/prefix.")
  private String storeLocation;

  @Option(
      names = "--store-endpoints",
      split = ",",
      description = "The URLs of an S3-compatible store. Omit them for Amazon S3.")
  private List<URI> storeEndpoints = List.of();

  @Option(names = "--store-region", description = "The region that requests are signed for.")
  private String storeRegion = S3Config.DEFAULT_REGION;

  @Option(
      names = "--store-access-key-id",
      description = "Omit it for the default credentials chain of the AWS SDK.")
  private @Nullable String accessKeyId;

  @Option(
      names = "--store-secret-access-key",
      showDefaultValue = CommandLine.Help.Visibility.NEVER,
      description = "The secret of the access key.")
  private @Nullable String secretAccessKey;

  @Option(
      names = "--store-trusted-certificate",
      description = "The PEM authority of the store, if it is not a public one.")
  private @Nullable Path storeTrustedCertificate;

  @Option(
      names = "--store-kms-key-id",
      description = "The KMS key that uploads name. Omit it for the bucket's default encryption.")
  private @Nullable String storeKmsKeyId;

  public S3Config createStoreConfig() {
    checkArgument(
        (accessKeyId == null) == (secretAccessKey == null),
        "give both --store-access-key-id and --store-secret-access-key, or neither");
    return new S3Config(
        StoreLocation.parse(storeLocation),
        storeEndpoints,
        storeRegion,
        accessKeyId == null
            ? null
            : new S3Credentials(accessKeyId, requireNonNull(secretAccessKey)),
        storeTrustedCertificate,
        storeKmsKeyId);
  }

  public String getClusterSecret() {
    checkArgument(clusterSecret != null, "--cluster-secret is required");
    return clusterSecret;
  }

  /** A hash, because the catalog receives its password and must not learn the cluster secret. */
  private String deriveCatalogSecret() {
    return Hashing.sha256().hashString("catalog:" + getClusterSecret(), UTF_8).toString();
  }

  public ZooKeeperCatalogConfig createCatalogConfig(@Nullable TlsFiles tls) {
    return ZooKeeperCatalogConfig.of(catalogAddress)
        .withSecret(requireNonNullElseGet(catalogSecret, this::deriveCatalogSecret))
        .withTls(usesCatalogTls ? tls : null);
  }
}
