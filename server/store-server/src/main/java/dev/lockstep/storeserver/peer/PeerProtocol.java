package dev.lockstep.storeserver.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;

/**
 * Paths and authentication of peer requests. The signature covers the receiver's member id, so a
 * wrong member list cannot give one process two votes. Replaying a request is harmless: the
 * protocol already tolerates duplicates.
 */
public final class PeerProtocol {
  static final String REPLICA_PATH = "/-/peer/replica";
  static final String CONTENT_PATH = "/-/peer/content";
  static final String STATUS_PATH = "/-/peer/status";
  static final String PROPOSAL_PATH = "/-/peer/proposal";
  static final String SIGNATURE_HEADER = "X-Lockstep-Signature";

  /** The receiver of a placement, which may have no member id yet. */
  static final String ANY_RECEIVER = "any process";

  private final HashFunction hmac;

  public PeerProtocol(String accessKeyId, String secret) {
    this.hmac = Hashing.hmacSha256(("peer " + accessKeyId + "\n" + secret).getBytes(UTF_8));
  }

  String signRequest(String receiver, String path, byte[] body) {
    return hmac.newHasher()
        .putString(receiver + "\n" + path + "\n", UTF_8)
        .putBytes(body)
        .hash()
        .toString();
  }
}
