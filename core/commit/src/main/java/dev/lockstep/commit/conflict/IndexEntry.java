package dev.lockstep.commit.conflict;

import com.google.protobuf.ByteString;
import dev.lockstep.commit.proto.CommitProtos.IndexEntryRecord;
import dev.lockstep.format.Messages;
import dev.lockstep.format.change.ReadDigest;
import dev.lockstep.format.change.WriteDigest;
import dev.lockstep.format.pack.MessageWriter;
import java.util.List;
import java.util.OptionalInt;

/**
 * The writes to one table from {@code firstVersion} to {@code lastVersion}.
 *
 * @param digest an encoded {@link WriteDigest}
 */
record IndexEntry(
    long tableId, long firstVersion, long lastVersion, int changeCount, ByteString digest) {
  /** Unites entries of one table, oldest first. */
  static IndexEntry mergeAll(List<IndexEntry> entries) {
    IndexEntry last = entries.getLast();
    if (entries.size() == 1) {
      return last;
    }
    WriteDigest digest =
        WriteDigest.mergeAll(
            entries.stream().map(entry -> WriteDigest.fromBytes(entry.digest)).toList(),
            entries.stream()
                .mapToInt(entry -> Math.toIntExact(last.lastVersion - entry.lastVersion))
                .toArray());
    return new IndexEntry(
        last.tableId,
        entries.getFirst().firstVersion,
        last.lastVersion,
        entries.stream().mapToInt(IndexEntry::changeCount).sum(),
        digest.toBytes());
  }

  /**
   * Returns the last version that may conflict with {@code read}, or {@code baseVersion} if that is
   * later.
   */
  long findLastCandidate(ReadDigest read, long baseVersion) {
    OptionalInt age =
        lastVersion > baseVersion
            ? WriteDigest.fromBytes(digest).findCandidateAge(read)
            : OptionalInt.empty();
    return age.isPresent() ? Math.max(baseVersion, lastVersion - age.getAsInt()) : baseVersion;
  }

  /** Writes an {@code IndexEntryRecord}. */
  void writeFields(MessageWriter message) {
    message
        .writeUnsigned(IndexEntryRecord.LAST_VERSION_FIELD_NUMBER, lastVersion)
        .writeUnsigned(IndexEntryRecord.SPAN_FIELD_NUMBER, lastVersion - firstVersion)
        .writeUnsigned(IndexEntryRecord.CHANGE_COUNT_FIELD_NUMBER, changeCount)
        .writeBytes(IndexEntryRecord.DIGEST_FIELD_NUMBER, digest);
  }

  static IndexEntry fromBytes(long tableId, ByteString bytes) {
    IndexEntryRecord proto = Messages.parseWithoutCopying(IndexEntryRecord.parser(), bytes);
    return new IndexEntry(
        tableId,
        proto.getLastVersion() - proto.getSpan(),
        proto.getLastVersion(),
        proto.getChangeCount(),
        proto.getDigest());
  }
}
