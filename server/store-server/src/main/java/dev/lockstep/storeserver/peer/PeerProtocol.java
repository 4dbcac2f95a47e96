package dev.lockstep.storeserver.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import dev.lockstep.storeserver.replication.Topology;

/**
 * Paths and authentication of peer requests. The signature covers the receiver's position in the
 * member list, so members with different lists refuse each other. Replaying a request is harmless:
 * the protocol already tolerates duplicates.
 */
public final class PeerProtocol {
  static final String REPLICA_PATH = "/-/peer/replica";
  static final String CONTENT_PATH = "/-/peer/content";
  static final String SIGNATURE_HEADER = "X-Lockstep-Signature";

  /** Separate from the signature, so that members of releases without it can still be upgraded. */
  static final String KEY_ID_HEADER = "X-Lockstep-Key-Id-Hash";

  private final HashFunction hmac;
  private final String keyIdHash;
  private final Topology topology;

  public PeerProtocol(String accessKeyId, String secret, Topology topology) {
    this.hmac = Hashing.hmacSha256(("peer " + secret).getBytes(UTF_8));
    this.keyIdHash = Hashing.sha256().hashString(accessKeyId, UTF_8).toString();
    this.topology = topology;
  }

  String getKeyIdHash() {
    return keyIdHash;
  }

  String signRequest(int receiverIndex, String path, byte[] body) {
    return hmac.newHasher()
        .putString(topology.describeMember(receiverIndex) + "\n" + path + "\n", UTF_8)
        .putBytes(body)
        .hash()
        .toString();
  }
}
