package dev.lockstep.cli.option;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.lockstep.maintenance.backup.BackupLocations;
import dev.lockstep.storage.S3Config;
import dev.lockstep.storage.S3Credentials;
import dev.lockstep.storage.StoreLocation;
import dev.lockstep.storage.s3.S3ObjectStore;
import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** Where backups may go, and how to reach them. */
public final class BackupOptions {
  @Option(
      names = "--backup-prefixes",
      split = ",",
      description = "The s3://bucket/prefix locations under which an admin may store backups.")
  private List<String> prefixes = List.of();

  @Option(
      names = "--backup-endpoints",
      split = ",",
      description = "The URLs of the store of the backups. Default: --store-endpoints.")
  private @Nullable List<URI> endpoints;

  @Option(names = "--backup-region", description = "Its region. Default: --store-region.")
  private @Nullable String region;

  @Option(
      names = "--backup-access-key-id",
      description = "Its access key. Default: the warehouse's credentials.")
  private @Nullable String accessKeyId;

  @Option(
      names = "--backup-secret-access-key",
      showDefaultValue = CommandLine.Help.Visibility.NEVER,
      description = "The secret of that access key.")
  private @Nullable String secretAccessKey;

  /** {@code warehouse} supplies the defaults. */
  public BackupLocations createLocations(S3Config warehouse) {
    checkArgument(
        (accessKeyId == null) == (secretAccessKey == null),
        "give both --backup-access-key-id and --backup-secret-access-key, or neither");
    return new BackupLocations(
        prefixes.stream().map(StoreLocation::parse).toList(),
        location ->
            S3ObjectStore.open(
                new S3Config(
                    location,
                    requireNonNullElse(endpoints, warehouse.endpoints()),
                    requireNonNullElse(region, warehouse.region()),
                    accessKeyId == null
                        ? warehouse.credentials()
                        : new S3Credentials(accessKeyId, requireNonNull(secretAccessKey)),
                    warehouse.trustedCertificate(),
                    // A KMS key exists in one region only.
                    endpoints == null && region == null ? warehouse.kmsKeyId() : null)),
        /* sharesServer= */ endpoints == null || endpoints.equals(warehouse.endpoints()));
  }
}
