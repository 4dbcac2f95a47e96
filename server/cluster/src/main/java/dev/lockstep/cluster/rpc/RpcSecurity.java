package dev.lockstep.cluster.rpc;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.common.TlsFiles;
import org.jspecify.annotations.Nullable;

/**
 * How nodes authenticate each other.
 *
 * @param clusterSecret shared by all nodes of the cluster
 * @param tls null for plaintext
 */
public record RpcSecurity(String clusterSecret, @Nullable TlsFiles tls) {
  public RpcSecurity {
    checkArgument(!clusterSecret.isBlank(), "clusterSecret is blank");
  }

  @Override
  public String toString() {
    return "RpcSecurity[tls=" + tls + "]";
  }
}
