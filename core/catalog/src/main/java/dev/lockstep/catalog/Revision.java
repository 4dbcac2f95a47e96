package dev.lockstep.catalog;

/**
 * Identifies one write of one entry. Revisions are opaque and unordered: compare them only for
 * equality.
 *
 * <p>A path never has the same revision twice, not after it is deleted and created again, and not
 * after any number of updates. {@link InMemoryCatalog} counts; the ZooKeeper implementation draws
 * 63 random bits, so that a stale revision matches with probability 2^-63.
 */
public record Revision(long value) {
  @Override
  public String toString() {
    return Long.toHexString(value);
  }
}
