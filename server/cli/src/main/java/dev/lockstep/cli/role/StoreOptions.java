package dev.lockstep.cli.role;

import com.google.common.net.HostAndPort;
import dev.lockstep.cli.option.TlsOptions;
import dev.lockstep.common.TlsFiles;
import dev.lockstep.common.Zones;
import dev.lockstep.storeserver.StoreProfile;
import dev.lockstep.storeserver.StoreServerConfig;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of one member of the bundled store. */
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class StoreOptions {
  @Mixin final TlsOptions tls = new TlsOptions();

  @Option(names = "--data-directory", paramLabel = "DIR", required = true)
  private Path dataDirectory;

  @Option(
      names = "--listen-host",
      paramLabel = "HOST",
      defaultValue = "127.0.0.1",
      description = "The address to bind (default: 127.0.0.1).")
  private String listenHost;

  @Option(names = "--port", defaultValue = "7500", description = "Default: 7500.")
  private int port;

  @Option(
      names = "--advertised-url",
      paramLabel = "URL",
      description = "How clients and members reach this process (default: the bound address).")
  private @Nullable URI advertisedUrl;

  @Option(
      names = "--members",
      paramLabel = "URL",
      split = ",",
      description =
          "The advertised URLs of all members, in the same order on each (default: only this one).")
  private List<URI> memberUrls = List.of();

  @Option(
      names = "--profile",
      defaultValue = "none",
      description =
          "The added latency and throttling: none, s3, s3-slow or s3-cold (default: none).")
  private String profile;

  @Option(names = "--access-key-id", defaultValue = "lockstep", description = "Default: lockstep.")
  private String accessKeyId;

  @Option(
      names = "--secret-access-key",
      required = true,
      description =
          "Authenticates clients and members. Set it in the config file or as"
              + " LOCKSTEP_SECRET_ACCESS_KEY, since other users can read flags.")
  private String secretAccessKey;

  @Option(
      names = "--zone",
      description = "Shared by the members that can fail together. Copies spread over the zones.")
  private String zone = Zones.NONE;

  StoreServerConfig createConfig() {
    TlsFiles tlsFiles = tls.getTlsFiles();
    URI boundUrl =
        URI.create(
            (tlsFiles == null ? "http://" : "https://") + HostAndPort.fromParts(listenHost, port));
    return new StoreServerConfig(
        new InetSocketAddress(listenHost, port),
        advertisedUrl == null ? boundUrl : advertisedUrl,
        memberUrls,
        dataDirectory,
        StoreProfile.parse(profile),
        accessKeyId,
        secretAccessKey,
        tlsFiles,
        zone);
  }
}
