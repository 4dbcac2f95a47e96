package dev.lockstep.format.change;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.KeyHashes;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.pack.MessageReader;
import dev.lockstep.format.pack.MessageWriter;
import dev.lockstep.format.proto.ChangeProtos;
import dev.lockstep.format.table.EntryContent;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What one or more writes to a table added or deleted: hashes of their primary keys, hashes of
 * their values in one column, and the ranges of a few columns. It can only rule conflicts out.
 * Immutable.
 */
public final class WriteDigest {
  private static final int TYPICAL_BYTES = 160;

  private final HashAges keys;
  private final int columnId;
  private final HashAges values;

  /** Encoded, because the hashes decide most checks. */
  private final List<ByteString> ranges;

  private WriteDigest(HashAges keys, int columnId, HashAges values, List<ByteString> ranges) {
    this.keys = keys;
    this.columnId = columnId;
    this.values = values;
    this.ranges = ranges;
  }

  /**
   * Describes one write.
   *
   * @param columnIds the columns with ranges; the values of the first are hashed too
   * @param maxHashCount a larger set of keys or values is omitted
   */
  public static WriteDigest create(
      Change.WriteRows write, List<Integer> columnIds, int maxHashCount) {
    int columnId = columnIds.getFirst();
    List<Filter> rows = new ArrayList<>();
    List<ByteString> ranges = new ArrayList<>();
    for (int rangeColumnId : columnIds) {
      List<@Nullable ColumnBounds> parts = new ArrayList<>();
      for (EntryContent content : write.contents()) {
        Filter deleted = content.findPredicate().map(RowPredicate::filter).orElse(null);
        ColumnBounds part =
            deleted != null
                ? deleted.findEnvelope(rangeColumnId)
                : content.getBounds().decodeColumn(rangeColumnId);
        parts.add(part);
        if (rangeColumnId == columnId) {
          rows.add(
              deleted != null ? deleted : part != null ? part.toFilter(columnId) : Filter.all());
        }
      }
      ColumnBounds range = ColumnBounds.unionAll(parts);
      if (range != null) {
        ranges.add(range.toBytes(rangeColumnId));
      }
    }
    boolean hasOnlyFiles =
        write.contents().stream().allMatch(content -> content.findFile().isPresent());
    return new WriteDigest(
        HashAges.of(hasOnlyFiles ? write.keyHashes() : null, maxHashCount),
        columnId,
        HashAges.of(ValueHashes.findHashes(Filter.or(rows), columnId).orElse(null), maxHashCount),
        ranges);
  }

  /** Unites {@code digests}, oldest first, whose last writes are {@code ages} versions old. */
  public static WriteDigest mergeAll(List<WriteDigest> digests, int[] ages) {
    int columnId = digests.getLast().columnId;
    return new WriteDigest(
        HashAges.mergeAll(Lists.transform(digests, digest -> digest.keys), ages),
        columnId,
        HashAges.mergeAll(
            Lists.transform(
                digests, digest -> digest.columnId == columnId ? digest.values : HashAges.UNKNOWN),
            ages),
        Bounds.unionAll(Lists.transform(digests, digest -> Bounds.fromProto(digest.ranges)))
            .toProto());
  }

  /**
   * Returns by how many versions the last write that may conflict with {@code read} precedes the
   * last write of this digest, or empty if none can conflict.
   */
  public OptionalInt findCandidateAge(ReadDigest read) {
    KeyHashes readKeys = read.getKeyHashes();
    int age = readKeys == null ? 0 : keys.findLastAge(readKeys);
    KeyHashes readValues = age == HashAges.NEVER ? null : read.getValueHashes(columnId);
    if (readValues != null) {
      age = Math.max(age, values.findLastAge(readValues));
    }
    return age != HashAges.NEVER && read.mayMatch(Bounds.fromProto(ranges))
        ? OptionalInt.of(age)
        : OptionalInt.empty();
  }

  public int getColumnId() {
    return columnId;
  }

  /** Returns false if some of the keys are unknown. */
  public boolean visitKeyHashes(IntConsumer visitor) {
    return keys.visitHashes(visitor);
  }

  /** Returns false if some of the values of {@link #getColumnId} are unknown. */
  public boolean visitValueHashes(IntConsumer visitor) {
    return values.visitHashes(visitor);
  }

  public ByteString toBytes() {
    MessageWriter message = new MessageWriter(TYPICAL_BYTES);
    keys.writeField(message, ChangeProtos.WriteDigest.KEYS_FIELD_NUMBER);
    message.writeUnsigned(ChangeProtos.WriteDigest.COLUMN_ID_FIELD_NUMBER, columnId);
    values.writeField(message, ChangeProtos.WriteDigest.VALUES_FIELD_NUMBER);
    for (ByteString range : ranges) {
      message.writeBytes(ChangeProtos.WriteDigest.BOUNDS_FIELD_NUMBER, range);
    }
    return message.toByteString();
  }

  public static WriteDigest fromBytes(ByteString bytes) {
    HashAges keys = HashAges.UNKNOWN;
    HashAges values = HashAges.UNKNOWN;
    int columnId = 0;
    List<ByteString> ranges = new ArrayList<>(3);
    for (MessageReader message = MessageReader.copyOf(bytes); message.hasRemaining(); ) {
      switch (message.readFieldNumber()) {
        case ChangeProtos.WriteDigest.KEYS_FIELD_NUMBER ->
            keys = HashAges.parse(message.readMessage());
        case ChangeProtos.WriteDigest.COLUMN_ID_FIELD_NUMBER ->
            columnId = (int) message.readVarint();
        case ChangeProtos.WriteDigest.VALUES_FIELD_NUMBER ->
            values = HashAges.parse(message.readMessage());
        case ChangeProtos.WriteDigest.BOUNDS_FIELD_NUMBER -> ranges.add(message.readBytes());
        default -> message.skipValue();
      }
    }
    return new WriteDigest(keys, columnId, values, ranges);
  }
}
