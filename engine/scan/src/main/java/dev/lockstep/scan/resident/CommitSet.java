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

  boolean containsVersion(long version) {
    return version >= firstVersion && offsets.get((int) (version - firstVersion));
  }
}
