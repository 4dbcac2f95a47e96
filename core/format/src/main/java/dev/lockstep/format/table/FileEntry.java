package dev.lockstep.format.table;

import com.google.protobuf.ByteString;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.proto.TableProtos;
import java.util.List;

/**
 * One immutable member of a table: a data file or a delete.
 *
 * @param id unique in the table: the sequence number assigned when the entry was added
 * @param sequence orders rows and deletes. It equals {@code id} unless the entry was compacted or
 *     restored.
 * @param position orders the file index. Compaction keeps its inputs' position, so that files of
 *     similar age, and therefore similar bounds, stay in one subtree.
 * @param objectVersion the version that first referenced the entry's object
 * @param epochSecond the wall-clock time of the version before the entry, which schedules
 *     compaction; 0 for most packed rows, for a delete that format 3 expedited, and in format
 *     version 1
 * @param writeSequence at least the sequence at which a user wrote any of the rows. Compaction
 *     raises {@code sequence} but not this, so its output needs no comparison with the rows that
 *     were already compared with its inputs.
 */
public record FileEntry(
    long id,
    long sequence,
    long position,
    long objectVersion,
    EntryContent content,
    long epochSecond,
    long writeSequence) {
  public FileEntry(
      long id,
      long sequence,
      long position,
      long objectVersion,
      EntryContent content,
      long epochSecond) {
    this(id, sequence, position, objectVersion, content, epochSecond, sequence);
  }

  public FileEntry(
      long id, long sequence, long position, long objectVersion, EntryContent content) {
    this(id, sequence, position, objectVersion, content, 0);
  }

  /** Identifies an entry and locates it in the file index. */
  public record Key(long position, long id) {
    ByteString toBytes() {
      return Value.ofLong(position).bytes().concat(Value.ofLong(id - position).bytes());
    }
  }

  public Key getKey() {
    return new Key(position, id);
  }

  /** Returns the version that added this entry to its table. */
  public long getAddedVersion() {
    return Sequences.getVersion(id);
  }

  public boolean isDelete() {
    return content.isDelete();
  }

  /** Like {@link EntryContent#listFiles}, with the versions by which the ledger knows them. */
  public List<FileReference> listFiles() {
    return content.findFile().map(file -> file.listFiles(objectVersion)).orElse(List.of());
  }

  public FileEntry withContent(EntryContent newContent) {
    return new FileEntry(
        id, sequence, position, objectVersion, newContent, epochSecond, writeSequence);
  }

  /** Returns whether this is a delete or a small file as a user's commit wrote it. */
  public boolean isBacklog() {
    return sequence == id && (isDelete() || content.findFile().orElseThrow().location().isPacked());
  }

  /** Returns whether compaction produced this entry. */
  public boolean isCompacted() {
    return sequence == Sequences.getEndOfVersion(Sequences.getVersion(sequence));
  }

  /**
   * Returns whether compaction wrote the file, and did not just keep an input. Only its output is
   * newer than its rows. The id cannot tell, because a clone or restore changes it.
   */
  public boolean isRewritten() {
    return isCompacted() && objectVersion > Sequences.getVersion(writeSequence);
  }

  /** Returns whether the last compaction gave a new entry to a file that the table already had. */
  public boolean isKeptInput() {
    return isCompacted() && objectVersion <= Sequences.getVersion(sequence);
  }

  /** Returns about the stored size of the predicates among {@code entries}. */
  public static long sumPredicateBytes(List<FileEntry> entries) {
    return entries.stream()
        .flatMap(entry -> entry.content.findPredicate().stream())
        .mapToLong(RowPredicate::estimateBytes)
        .sum();
  }

  public TableProtos.FileEntry toProto() {
    return TableProtos.FileEntry.newBuilder()
        .setId(id)
        .setSequenceOffset(id - sequence)
        .setPositionOffset(id - position)
        .setObjectVersionOffset(getAddedVersion() - objectVersion)
        .setContent(content.toProto())
        .setEpochSecond(epochSecond)
        .setWriteSequenceOffset(sequence - writeSequence)
        .build();
  }

  /**
   * Discards a description that format version 1, whose entries have no time, may have taken from a
   * client unchecked. See journal/bugs/stored-false-value-list.md.
   */
  public static FileEntry fromProto(TableProtos.FileEntry proto) {
    long id = proto.getId();
    FileEntry entry =
        new FileEntry(
            id,
            id - proto.getSequenceOffset(),
            id - proto.getPositionOffset(),
            Sequences.getVersion(id) - proto.getObjectVersionOffset(),
            EntryContent.fromProto(proto.getContent()),
            proto.getEpochSecond(),
            id - proto.getSequenceOffset() - proto.getWriteSequenceOffset());
    return entry.epochSecond == 0 ? entry.discardClientDescription() : entry;
  }

  private FileEntry discardClientDescription() {
    EntryContent trusted =
        switch (content) {
          case EntryContent.Rows(DataFile file)
              when file.mayHaveClientDescription() && !isRewritten() ->
              new EntryContent.Rows(file.withoutDescription());
          // A delete that format 3 expedited has no time either, but a new id.
          case EntryContent.EqualityDelete(DataFile file)
              when file.mayHaveClientDescription() && sequence == id ->
              new EntryContent.EqualityDelete(file.withoutDescription());
          case EntryContent.Rows _, EntryContent.EqualityDelete _, EntryContent.PredicateDelete _ ->
              content;
        };
    return withContent(trusted);
  }
}
