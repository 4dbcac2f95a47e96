package dev.lockstep.commit.request;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.lockstep.commit.proto.CommitProtos.DigestLayoutRecord;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.ReadDigest;
import dev.lockstep.format.change.TableRead;
import dev.lockstep.format.change.WriteDigest;
import java.util.List;

/**
 * What the digests of one table describe. The sequencer chooses it, and tells each writer once.
 *
 * @param columnIds the columns with ranges; the values of the first are hashed too
 */
public record DigestLayout(List<Integer> columnIds, List<Integer> primaryKey, long fingerprint) {
  /**
   * The changes of a commit share this many hashes. Larger writes are compared through their
   * manifests, because their hashes would cost as many requests in the index, and would collide.
   */
  private static final int HASHES_PER_COMMIT = 256;

  private static final int MIN_HASHES_PER_WRITE = 16;

  public static DigestLayout of(List<Integer> columnIds, List<Integer> primaryKey) {
    Hasher hasher = Hashing.murmur3_128().newHasher().putInt(columnIds.size());
    Iterables.concat(columnIds, primaryKey).forEach(hasher::putInt);
    // Zero stands for a writer that knows no layout.
    return new DigestLayout(
        List.copyOf(columnIds), List.copyOf(primaryKey), hasher.hash().asLong() | 1);
  }

  static DigestLayout fromProto(DigestLayoutRecord proto) {
    return of(proto.getColumnIdsList(), proto.getPrimaryKeyList());
  }

  public DigestLayoutRecord toProto(long tableId) {
    return DigestLayoutRecord.newBuilder()
        .setTableId(tableId)
        .addAllColumnIds(columnIds)
        .addAllPrimaryKey(primaryKey)
        .build();
  }

  public int getHashedColumnId() {
    return columnIds.getFirst();
  }

  /** Returns the encoded {@link WriteDigest} of {@code write}, a change of {@code changeSet}. */
  public ByteString digestWrite(ChangeSet changeSet, Change.WriteRows write) {
    int maxHashCount =
        Math.max(MIN_HASHES_PER_WRITE, HASHES_PER_COMMIT / changeSet.changes().size());
    return WriteDigest.create(write, columnIds, maxHashCount).toBytes();
  }

  public ReadDigest digestRead(ChangeSet changeSet, TableRead read) {
    return ReadDigest.create(read, changeSet.listWrites(read.target().tableId()), primaryKey);
  }
}
