package dev.lockstep.cli.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.catalogserver.CatalogServer;
import dev.lockstep.common.LoopbackPorts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;

/** Creates the directory of a local cluster, or changes the options stored in it. */
final class ClusterDirectory {
  private ClusterDirectory() {}

  static void applyOptions(Path directory, ClusterOptions options) {
    try {
      Files.createDirectories(
          directory,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    DirectoryLock.runLocked(
        directory,
        () -> {
          Optional<ClusterSettings> existing = ClusterSettings.readIfExists(directory);
          ClusterSettings settings =
              existing.isPresent()
                  ? changeSettings(directory, existing.get(), options)
                  : createSettings(directory, options);
          PrivateFiles.writeJson(directory.resolve(ClusterSettings.FILE_NAME), settings);
          return settings;
        });
  }

  private static ClusterSettings changeSettings(
      Path directory, ClusterSettings existing, ClusterOptions options) {
    ClusterSettings settings = existing.replaceOptions(options);
    checkArgument(
        settings.equals(existing) || !LocalCluster.open(directory).isAnyProcessRunning(),
        "the cluster is running with other options; run 'lockstep cluster down --dir %s' first",
        directory);
    return settings;
  }

  private static ClusterSettings createSettings(Path directory, ClusterOptions options) {
    checkArgument(
        !Files.exists(directory.resolve(ClusterFile.FILE_NAME)),
        "%s has %s but no %s, which holds the secrets for its data; restore that file",
        directory,
        ClusterFile.FILE_NAME,
        ClusterSettings.FILE_NAME);
    SecureRandom random = new SecureRandom();
    ClusterOptions withPort =
        options.basePort() == ClusterOptions.ANY_PORT
            ? options.withBasePort(findBasePort(directory, options, random))
            : options;
    // Before the settings are written, so that a crash cannot leave a cluster without a request.
    CatalogServer.requestBootstrap(
        new ProcessSpec(directory, Role.CATALOG, 0, withPort.basePort()).getDataDirectory());
    return ClusterSettings.generateSecrets(withPort, random);
  }

  private static int findBasePort(Path directory, ClusterOptions options, SecureRandom random) {
    // A cluster without nodes gets one after a restore, and its ports must still be free then.
    ClusterOptions withNode =
        options.withProcessCounts(
            Math.max(1, options.nodeCount()), options.catalogCount(), options.storeCount());
    // With ANY_PORT as the base, which is 0, the ports equal their offsets.
    List<Integer> offsets =
        ProcessSpec.listProcesses(directory, withNode, ProcessPlacement.LOOPBACK).stream()
            .flatMap(process -> process.getAllPorts().stream())
            .toList();
    return LoopbackPorts.findBasePort(offsets, random);
  }
}
