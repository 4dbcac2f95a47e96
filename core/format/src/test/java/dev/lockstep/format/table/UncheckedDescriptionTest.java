package dev.lockstep.format.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.proto.TableProtos;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Format version 1 stored the row count and the bounds that a client reported. */
class UncheckedDescriptionTest {
  private static final String STAGED_FILE = "data/01/23456789/0123456789abcdef.parquet";
  private static final String STAGED_PACK = "data/01/23456789/0123456789abcdef.pack";
  private static final long ID = Sequences.of(5, 0);
  private static final long CLONED_ID = Sequences.of(9, 0);
  private static final long COMPACTED_SEQUENCE = Sequences.getEndOfVersion(4);
  private static final Bounds BOUNDS =
      new Bounds(Map.of(1, ColumnBounds.of(Value.ofLong(0), Value.ofLong(5), false)));

  @ParameterizedTest
  @ValueSource(strings = {STAGED_FILE, STAGED_PACK})
  void discardsTheDescriptionOfAStagedFile(String key) {
    DataFile file = createFile(key);

    assertThat(
            List.of(
                new FileEntry(ID, ID, ID, 5, new EntryContent.Rows(file)),
                new FileEntry(ID, COMPACTED_SEQUENCE, ID, 3, new EntryContent.Rows(file)),
                new FileEntry(CLONED_ID, ID, ID, 5, new EntryContent.Rows(file)),
                new FileEntry(CLONED_ID, COMPACTED_SEQUENCE, ID, 4, new EntryContent.Rows(file)),
                new FileEntry(ID, ID, ID, 5, new EntryContent.EqualityDelete(file))))
        .map(entry -> FileEntry.fromProto(entry.toProto()).content().findFile().orElseThrow())
        .containsOnly(new DataFile(file.location(), 1, 1, List.of(1), List.of(), Bounds.UNKNOWN));
  }

  @Test
  void keepsTheDescriptionsOfNodes() {
    DataFile file = createFile(STAGED_FILE);
    List<FileEntry> entries = new ArrayList<>();
    for (DataFile described :
        List.of(
            createFile("data/01/23456789/0.pack"),
            createFile("s3://lake/import.parquet"),
            file.withSourceUri("s3://lake/import.parquet"),
            file.withDecodedBytes(8))) {
      entries.add(new FileEntry(ID, ID, ID, 5, new EntryContent.Rows(described)));
    }
    entries.add(new FileEntry(ID, ID, ID, 5, new EntryContent.Rows(file), /* epochSecond= */ 1));
    entries.add(new FileEntry(ID, COMPACTED_SEQUENCE, ID, 5, new EntryContent.Rows(file)));
    // A clone gives the output of a compaction a later id.
    entries.add(new FileEntry(CLONED_ID, COMPACTED_SEQUENCE, ID, 5, new EntryContent.Rows(file)));
    entries.add(new FileEntry(ID, ID - 1, ID, 3, new EntryContent.EqualityDelete(file)));

    assertThat(entries).map(entry -> FileEntry.fromProto(entry.toProto())).isEqualTo(entries);
  }

  @Test
  void discardsTheBoundsOfOnlyTheSummariesThatIncludeFormatVersion1() {
    var summary =
        TableProtos.EntrySummary.newBuilder().setEntryCount(1).addAllBounds(BOUNDS.toProto());
    EntrySummary original = decodeSummary(summary.build().toByteString());
    EntrySummary merged =
        decodeSummary(summary.setLayout(LayoutSummary.UNKNOWN.toProto()).build().toByteString());
    EntrySummary current =
        decodeSummary(summary.setLayout(LayoutSummary.EMPTY.toProto()).build().toByteString());

    assertThat(List.of(original, merged, current))
        .map(EntrySummary::bounds)
        .containsExactly(Bounds.UNKNOWN, Bounds.UNKNOWN, BOUNDS);
    assertThat(original.rowCount()).isPositive();
  }

  private static EntrySummary decodeSummary(ByteString bytes) {
    return EntrySummary.CODEC.decode(bytes, Collections.emptyIterator());
  }

  private static DataFile createFile(String key) {
    return new DataFile(
        new FileLocation(key, 0, 100, 0, null), 0, 1, List.of(1), List.of(), BOUNDS);
  }
}
