package dev.lockstep.storeserver;

import dev.lockstep.common.PemFiles;
import dev.lockstep.common.TlsFiles;
import dev.lockstep.common.Zones;
import dev.lockstep.storeserver.peer.HttpPeerNetwork;
import dev.lockstep.storeserver.peer.PeerProtocol;
import dev.lockstep.storeserver.replication.MemberConfig;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of one store process.
 *
 * @param advertisedUrl how clients and peers reach this process; port 0 means the bound port
 * @param memberUrls all members, this one included, in the same order everywhere; or empty for a
 *     single process. Once members have been added or removed, it only names peers to ask.
 * @param secretAccessKey authenticates S3 clients, peers and administrators
 */
public record StoreServerConfig(
    InetSocketAddress listenAddress,
    URI advertisedUrl,
    List<URI> memberUrls,
    Path dataDirectory,
    StoreProfile profile,
    String accessKeyId,
    String secretAccessKey,
    @Nullable TlsFiles tls,
    String zone) {
  public StoreServerConfig {
    memberUrls = memberUrls.isEmpty() ? List.of(advertisedUrl) : List.copyOf(memberUrls);
    if (!memberUrls.contains(advertisedUrl) || Set.copyOf(memberUrls).size() < memberUrls.size()) {
      throw new IllegalArgumentException(
          "memberUrls=%s must be distinct and contain advertisedUrl=%s"
              .formatted(memberUrls, advertisedUrl));
    }
    String scheme = tls == null ? "http" : "https";
    for (URI url : memberUrls) {
      if (!scheme.equals(url.getScheme()) || url.getHost() == null) {
        throw new IllegalArgumentException(
            "member URL '%s' must be %s://host:port, because TLS is %s"
                .formatted(url, scheme, tls == null ? "off" : "on"));
      }
    }
    Zones.checkName(zone);
    if (accessKeyId.isBlank() || secretAccessKey.isBlank()) {
      throw new IllegalArgumentException("accessKeyId and secretAccessKey must not be blank");
    }
  }

  /** Returns a single process on a free loopback port, with no simulated latency. */
  public static StoreServerConfig forLoopback(
      Path dataDirectory, String accessKeyId, String secretAccessKey) {
    return new StoreServerConfig(
        new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0),
        URI.create("http://127.0.0.1:0"),
        List.of(),
        dataDirectory,
        StoreProfile.NONE,
        accessKeyId,
        secretAccessKey,
        null,
        Zones.NONE);
  }

  @Nullable SSLContext createSslContext() {
    return tls == null ? null : PemFiles.createSslContext(tls);
  }

  PeerProtocol createPeerProtocol() {
    return new PeerProtocol(accessKeyId, secretAccessKey);
  }

  HttpPeerNetwork createPeerNetwork() {
    return new HttpPeerNetwork(createPeerProtocol(), createSslContext());
  }

  MemberConfig getMemberConfig() {
    return new MemberConfig(advertisedUrl, memberUrls, zone);
  }

  @Override
  public String toString() {
    return "StoreServerConfig[advertisedUrl=%s, memberUrls=%s, dataDirectory=%s, profile=%s]"
        .formatted(advertisedUrl, memberUrls, dataDirectory, profile);
  }
}
