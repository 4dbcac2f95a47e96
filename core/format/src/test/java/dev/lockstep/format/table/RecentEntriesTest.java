package dev.lockstep.format.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.lockstep.format.filter.Bounds;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecentEntriesTest {
  private static final FileLocation LOCATION = new FileLocation("data/rows", 0, 8, 0, null);
  private static final EntryContent ROWS =
      new EntryContent.Rows(new DataFile(LOCATION, 1, 0, List.of(), List.of(), Bounds.UNKNOWN));

  @Test
  void sharesEqualEntriesAndDistinguishesThoseOfOneSlot() {
    for (int id = 0; id <= RecentEntries.SLOT_COUNT; id++) {
      FileEntry expected = new FileEntry(id, id, id, 0, ROWS);
      ByteString bytes = expected.toProto().toByteString();
      ByteString view = ByteString.copyFromUtf8("key").concat(bytes).substring(3);

      assertThat(RecentEntries.decodeEntry(bytes))
          .isEqualTo(expected)
          .isSameAs(RecentEntries.decodeEntry(view));
    }
  }
}
