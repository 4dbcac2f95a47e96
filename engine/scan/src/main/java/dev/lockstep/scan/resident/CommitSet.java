package dev.lockstep.scan.resident;

import java.util.BitSet;
import java.util.Collections;
import java.util.List;

/** The row versions of some commits, of which {@code firstVersion} is the least. */
record CommitSet(int firstVersion, BitSet offsets) {
  static CommitSet of(List<Integer> versions) {
    int firstVersion = Collections.min(versions);
    BitSet offsets = new BitSet();
    versions.forEach(version -> offsets.set(version - firstVersion));
    return new CommitSet(firstVersion, offsets);
  }

  /** Both ends are inclusive. */
  static CommitSet ofRange(int firstVersion, int lastVersion) {
    BitSet offsets = new BitSet();
    offsets.set(0, lastVersion + 1 - firstVersion);
    return new CommitSet(firstVersion, offsets);
  }

  boolean containsVersions(long minVersion, long maxVersion) {
    return minVersion >= firstVersion
        && offsets.nextClearBit((int) (minVersion - firstVersion)) > maxVersion - firstVersion;
  }

  boolean containsVersion(long version) {
    return version >= firstVersion && offsets.get((int) (version - firstVersion));
  }
}
