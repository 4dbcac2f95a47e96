package dev.lockstep.commit.sequencer.screen;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.lockstep.commit.conflict.IndexWriter;
import dev.lockstep.commit.request.ScreenHints;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.RecordedChange;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.change.WriteDigest;
import dev.lockstep.format.filter.KeyHashes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The row writes of one commit in the {@link WriteLog}. Few are ever compared, so it is a handful
 * of arrays until then. Its request creates it, and the serial section links it. Thread-safe.
 */
public final class LoggedCommit {
  /** Decoding a larger change set would delay the check that first needs it. */
  private static final int MAX_ENCODED_BYTES = 64 << 10;

  private static final int HEAP_BYTES_PER_COMMIT = 400;
  private static final int HEAP_BYTES_PER_WRITE = 32;
  private static final int HEAP_BYTES_PER_CHAIN = 24;

  /** In {@link #hashedColumnIds}. */
  static final int NO_COLUMN = -1;

  // One element for each write.
  final long[] tableIds;
  final int[] hashedColumnIds;
  final boolean[] hasHashedKeys;

  /** The previous version that wrote the table. */
  final long[] previousTableVersions;

  /** The sorted, distinct results of {@link WriteLog#getChainKey} for all of its hashes. */
  final int[] chainKeys;

  /** For each of them, the previous version in its bucket. */
  final long[] previousChainVersions;

  long version;
  long addedAtNanos;

  private final ByteString digests;
  private final int[] digestEnds;
  private final ScreenHints hints;
  private final ByteString encodedChanges;
  private @Nullable List<RecordedChange> changes;
  private long heapBytes;
  private boolean isReleased;

  /** {@code writeDigests} has an encoded {@link WriteDigest} for each write. */
  LoggedCommit(
      ChangeSet changeSet,
      ByteString encodedChanges,
      List<ByteString> writeDigests,
      ScreenHints hints) {
    List<Change.WriteRows> writes = changeSet.listWrites();
    this.tableIds = new long[writes.size()];
    this.hashedColumnIds = new int[writes.size()];
    this.hasHashedKeys = new boolean[writes.size()];
    this.previousTableVersions = new long[writes.size()];
    this.digestEnds = new int[writes.size()];
    IntStream.Builder keys = IntStream.builder();
    int digestBytes = 0;
    for (int index = 0; index < writes.size(); index++) {
      TableTarget target = writes.get(index).target();
      int datasetHash = WriteLog.hashDataset(target);
      IntConsumer visitor = hash -> keys.add(WriteLog.getChainKey(datasetHash, hash));
      WriteDigest digest = WriteDigest.fromBytes(writeDigests.get(index));
      tableIds[index] = target.tableId();
      hasHashedKeys[index] = digest.visitKeyHashes(visitor);
      hashedColumnIds[index] = digest.visitValueHashes(visitor) ? digest.getColumnId() : NO_COLUMN;
      digestBytes += writeDigests.get(index).size();
      digestEnds[index] = digestBytes;
    }
    this.chainKeys = KeyHashes.sortDistinct(keys.build().toArray());
    this.previousChainVersions = new long[chainKeys.length];
    this.hints = hints;
    // Copies, because the originals are views of the request, which also has the files.
    this.digests = copyBytes(ByteString.copyFrom(writeDigests));
    boolean staysEncoded = !writes.isEmpty() && encodedChanges.size() <= MAX_ENCODED_BYTES;
    this.encodedChanges = staysEncoded ? copyBytes(encodedChanges) : ByteString.EMPTY;
    this.heapBytes =
        HEAP_BYTES_PER_COMMIT
            + (long) HEAP_BYTES_PER_WRITE * writes.size()
            + (long) HEAP_BYTES_PER_CHAIN * chainKeys.length
            + digestBytes
            + this.encodedChanges.size()
            + hints.getHeapBytes();
    if (!staysEncoded) {
      this.changes = recordChanges(changeSet);
    }
  }

  private static ByteString copyBytes(ByteString bytes) {
    return UnsafeByteOperations.unsafeWrap(bytes.toByteArray());
  }

  private List<RecordedChange> recordChanges(ChangeSet changeSet) {
    List<RecordedChange> recorded = new ArrayList<>();
    for (int index = 0; index < changeSet.changes().size(); index++) {
      if (changeSet.changes().get(index) instanceof Change.WriteRows rows) {
        recorded.add(
            RecordedChange.createUnversioned(rows, hints.getWriteHashes(changeSet, index, rows)));
        heapBytes += recorded.getLast().getHeapBytes();
      }
    }
    return recorded;
  }

  private ByteString getDigest(int index) {
    return digests.substring(index == 0 ? 0 : digestEnds[index - 1], digestEnds[index]);
  }

  /** Returns whether the digest of the write at {@code index} allows a conflict with the probe. */
  boolean mayConflict(int index, Probe probe) {
    return WriteDigest.fromBytes(getDigest(index)).findCandidateAge(probe.getDigest()).isPresent();
  }

  /** {@code growth} receives the heap bytes that decoding adds. */
  synchronized RecordedChange getChange(int index, LongConsumer growth) {
    if (changes == null) {
      long earlierBytes = heapBytes;
      changes = recordChanges(ChangeSet.fromBytes(encodedChanges));
      growth.accept(isReleased ? 0 : heapBytes - earlierBytes);
    }
    return changes.get(index).withVersion(version);
  }

  synchronized long getHeapBytes() {
    return heapBytes;
  }

  /** Like {@link #getHeapBytes}, after which the commit reports no growth. */
  synchronized long releaseHeapBytes() {
    isReleased = true;
    return heapBytes;
  }

  /** Call it after {@link WriteLog#addCommit}. */
  public void addToIndex(IndexWriter index) {
    for (int writeIndex = 0; writeIndex < tableIds.length; writeIndex++) {
      index.addWrite(tableIds[writeIndex], version, getDigest(writeIndex));
    }
  }
}
