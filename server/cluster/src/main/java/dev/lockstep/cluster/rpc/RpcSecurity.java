package dev.lockstep.cluster.rpc;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.lockstep.common.TlsFiles;
import org.jspecify.annotations.Nullable;

/**
 * How nodes authenticate each other.
 *
 * @param clusterSecret shared by all nodes of the cluster
 * @param tls null for plaintext
 * @param catalogId a client sends nothing to a server with another one; empty before the warehouse
 *     is opened, and in the handshake of earlier releases
 */
public record RpcSecurity(String clusterSecret, @Nullable TlsFiles tls, String catalogId) {
  public RpcSecurity {
    checkArgument(!clusterSecret.isBlank(), "clusterSecret is blank");
  }

  public RpcSecurity(String clusterSecret, @Nullable TlsFiles tls) {
    this(clusterSecret, tls, "");
  }

  public RpcSecurity withCatalogId(String newCatalogId) {
    return new RpcSecurity(clusterSecret, tls, newCatalogId);
  }

  /** Derives the credential, so that the secret itself is never sent. */
  byte[] deriveCredential() {
    return Hashing.hmacSha256(clusterSecret.getBytes(UTF_8))
        .hashString("lockstep.Node", UTF_8)
        .asBytes();
  }

  @Override
  public String toString() {
    return "RpcSecurity[tls=" + tls + "]";
  }
}
