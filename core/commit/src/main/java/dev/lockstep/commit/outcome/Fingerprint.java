package dev.lockstep.commit.outcome;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;

/**
 * A digest of a request's content, which tells a retry from another request with the same key. It
 * is compared only within one key, so 64 bits suffice.
 */
public record Fingerprint(long value) {
  /** Digests {@code content}, which may itself be a digest. */
  public static Fingerprint of(byte[] content) {
    return of(Hashing.sha256().hashBytes(content));
  }

  /** Truncates a {@code digest} of at least 64 bits. */
  public static Fingerprint of(HashCode digest) {
    return new Fingerprint(digest.asLong());
  }
}
