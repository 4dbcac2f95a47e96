package dev.lockstep.cli.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.storage.S3Credentials;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The contents of {@code settings.json}: everything needed to start a cluster's processes. */
public record ClusterSettings(
    ClusterOptions options,
    String token,
    String clusterSecret,
    String catalogSecret,
    String storeSecret) {
  static final String FILE_NAME = "settings.json";
  private static final int SECRET_BYTES = 24;

  static ClusterSettings generateSecrets(ClusterOptions options, SecureRandom random) {
    return new ClusterSettings(
        options,
        generateSecret(random),
        generateSecret(random),
        generateSecret(random),
        generateSecret(random));
  }

  static ClusterSettings read(Path clusterDirectory) {
    return PrivateFiles.readJson(clusterDirectory.resolve(FILE_NAME), ClusterSettings.class);
  }

  static Optional<ClusterSettings> readIfExists(Path clusterDirectory) {
    return Files.exists(clusterDirectory.resolve(FILE_NAME))
        ? Optional.of(read(clusterDirectory))
        : Optional.empty();
  }

  /** Returns these settings with {@code newOptions}, which must find the data where it is. */
  ClusterSettings replaceOptions(ClusterOptions newOptions) {
    checkUnchanged("--catalog-nodes", options.catalogCount(), newOptions.catalogCount());
    checkUnchanged("--store-nodes", options.storeCount(), newOptions.storeCount());
    checkUnchanged("--store", getExternalStore(options), getExternalStore(newOptions));
    ClusterOptions withPort =
        newOptions.basePort() == ClusterOptions.ANY_PORT
            ? newOptions.withBasePort(options.basePort())
            : newOptions;
    return new ClusterSettings(withPort, token, clusterSecret, catalogSecret, storeSecret);
  }

  /** Returns null if the cluster uses an external store. */
  @Nullable S3Credentials findStoreCredentials() {
    return options.storeCount() == 0
        ? null
        : new S3Credentials(ProcessConfigs.STORE_ACCESS_KEY_ID, storeSecret);
  }

  /** Omits the secrets, which node options may also hold. */
  @Override
  public String toString() {
    return "ClusterSettings[basePort=%d]".formatted(options.basePort());
  }

  private static String getExternalStore(ClusterOptions options) {
    return options.nodeOptions().getOrDefault("store", "(local)");
  }

  private static void checkUnchanged(String option, Object existing, Object requested) {
    checkArgument(
        Objects.equals(existing, requested),
        "the cluster was created with %s=%s, which cannot change to %s; use a new --dir",
        option,
        existing,
        requested);
  }

  private static String generateSecret(SecureRandom random) {
    byte[] bytes = new byte[SECRET_BYTES];
    random.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }
}
