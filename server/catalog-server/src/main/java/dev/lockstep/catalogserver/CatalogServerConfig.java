package dev.lockstep.catalogserver;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Joiner;
import dev.lockstep.catalog.zookeeper.ZooKeeperCatalogConfig;
import dev.lockstep.common.TlsFiles;
import dev.lockstep.common.Zones;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of one member of an embedded ensemble.
 *
 * @param members the advertised addresses of all members, in the same order on every member. Once
 *     members have been added or removed, it only serves to find them.
 * @param memberIndex the index of this member in {@code members}
 * @param listenHost the local address to bind. Unless it is a wildcard, the quorum and election
 *     ports bind the advertised host.
 * @param secret authenticates clients and members
 * @param tls encrypts all ports, or null. One process has at most one TLS identity.
 */
public record CatalogServerConfig(
    List<MemberAddress> members,
    int memberIndex,
    String listenHost,
    Path dataDirectory,
    String secret,
    @Nullable TlsFiles tls,
    String zone) {
  /** The sizes of a new catalog. */
  public static final Set<Integer> MEMBER_COUNTS = Set.of(1, 3, 5);

  static final int MAX_MEMBER_COUNT = 7;

  private static final int MIN_SECRET_LENGTH = 16;

  public CatalogServerConfig {
    Zones.checkName(zone);
    members = List.copyOf(members);
    checkArgument(
        members.size() <= MAX_MEMBER_COUNT,
        "a catalog has at most %s members, not %s",
        MAX_MEMBER_COUNT,
        members.size());
    checkArgument(
        Set.copyOf(members).size() == members.size(), "members=%s has a duplicate", members);
    checkArgument(
        memberIndex >= 0 && memberIndex < members.size(),
        "memberIndex=%s must be between 0 and %s",
        memberIndex,
        members.size() - 1);
    checkArgument(
        secret.length() >= MIN_SECRET_LENGTH,
        "the catalog secret must have at least %s characters",
        MIN_SECRET_LENGTH);
  }

  /** Returns the configuration of a client of this ensemble. */
  public ZooKeeperCatalogConfig createClientConfig() {
    return createClientConfig(members, ZooKeeperCatalogConfig.DEFAULT_CHROOT);
  }

  public ZooKeeperCatalogConfig createClientConfig(List<MemberAddress> servers, String chroot) {
    return ZooKeeperCatalogConfig.of(Joiner.on(',').join(servers) + chroot)
        .withSecret(secret)
        .withTls(tls);
  }

  MemberAddress getOwnAddress() {
    return members.get(memberIndex);
  }

  /** Omits the secret. */
  @Override
  public String toString() {
    return "CatalogServerConfig[members=%s, memberIndex=%d]".formatted(members, memberIndex);
  }
}
