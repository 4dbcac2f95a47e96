package dev.lockstep.catalog.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.NoSuchAlgorithmException;
import java.util.Collections;
import java.util.List;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Id;
import org.apache.zookeeper.server.auth.DigestAuthenticationProvider;

/** The ZooKeeper digest identity that a catalog secret stands for. */
public final class DigestAccess {
  static final String SCHEME = "digest";
  private static final String USER_PREFIX = "lockstep:";

  private DigestAccess() {}

  /** Returns the ACL that gives all rights to holders of {@code secret}, and none to others. */
  public static List<ACL> createAcl(String secret) {
    try {
      Id id = new Id(SCHEME, DigestAuthenticationProvider.generateDigest(USER_PREFIX + secret));
      // ZooKeeper calls contains(null), which List.of rejects.
      return Collections.singletonList(new ACL(ZooDefs.Perms.ALL, id));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  static byte[] createCredentials(String secret) {
    return (USER_PREFIX + secret).getBytes(UTF_8);
  }
}
