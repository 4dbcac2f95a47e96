package dev.lockstep.catalog.zookeeper;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.common.TlsFiles;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.apache.zookeeper.client.ConnectStringParser;
import org.apache.zookeeper.common.PathUtils;
import org.jspecify.annotations.Nullable;

/**
 * How to reach a catalog.
 *
 * @param chroot the znode below which all data is stored
 * @param secret the digest password. Only its holders can access the znodes that it creates.
 * @param tls enables TLS, with this identity if the server asks for one
 * @param sessionTimeout how long ephemeral entries outlive a client that stops responding
 * @param requestTimeout the longest that one call blocks, including failover
 */
public record ZooKeeperCatalogConfig(
    List<InetSocketAddress> servers,
    String chroot,
    @Nullable String secret,
    @Nullable TlsFiles tls,
    Duration sessionTimeout,
    Duration requestTimeout) {
  public static final String DEFAULT_CHROOT = "/lockstep";
  private static final Duration DEFAULT_SESSION_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration DEFAULT_REQUEST_TIMEOUT = Duration.ofSeconds(5);

  public ZooKeeperCatalogConfig {
    servers = List.copyOf(servers);
    checkArgument(!servers.isEmpty(), "the catalog address has no server; expected host:port");
    PathUtils.validatePath(chroot);
    checkArgument(!chroot.equals("/"), "chroot must be below '/'");
    checkArgument(secret == null || !secret.isEmpty(), "the catalog secret is empty");
    checkArgument(sessionTimeout.isPositive(), "sessionTimeout=%s is not positive", sessionTimeout);
    checkArgument(requestTimeout.isPositive(), "requestTimeout=%s is not positive", requestTimeout);
  }

  /** Parses {@code host:port,host:port[/chroot]}. */
  public static ZooKeeperCatalogConfig of(String connectString) {
    ConnectStringParser parser = new ConnectStringParser(connectString);
    return new ZooKeeperCatalogConfig(
        parser.getServerAddresses(),
        Objects.requireNonNullElse(parser.getChrootPath(), DEFAULT_CHROOT),
        null,
        null,
        DEFAULT_SESSION_TIMEOUT,
        DEFAULT_REQUEST_TIMEOUT);
  }

  public ZooKeeperCatalogConfig withSecret(@Nullable String newSecret) {
    return new ZooKeeperCatalogConfig(
        servers, chroot, newSecret, tls, sessionTimeout, requestTimeout);
  }

  public ZooKeeperCatalogConfig withTls(@Nullable TlsFiles newTls) {
    return new ZooKeeperCatalogConfig(
        servers, chroot, secret, newTls, sessionTimeout, requestTimeout);
  }

  public ZooKeeperCatalogConfig withTimeouts(
      Duration newSessionTimeout, Duration newRequestTimeout) {
    return new ZooKeeperCatalogConfig(
        servers, chroot, secret, tls, newSessionTimeout, newRequestTimeout);
  }

  /** Omits the secret. */
  @Override
  public String toString() {
    return "ZooKeeperCatalogConfig[servers=%s, chroot=%s]".formatted(servers, chroot);
  }
}
