package dev.lockstep.storeserver.replication;

import com.google.protobuf.ByteString;
import dev.lockstep.storeserver.disk.Keys;
import dev.lockstep.storeserver.proto.Entry;
import dev.lockstep.storeserver.proto.EntryPage;
import dev.lockstep.storeserver.proto.Register;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Operations on the pages of one replica's scan. */
final class EntryPages {
  private EntryPages() {}

  /** Lazily scans all entries with {@code pageSource}, which returns the page at a start key. */
  static Stream<Entry> streamEntries(Function<ByteString, EntryPage> pageSource) {
    return Stream.iterate(
            pageSource.apply(ByteString.EMPTY),
            page -> page.getEntriesCount() > 0,
            page ->
                page.getTruncated()
                    ? pageSource.apply(getNextStartKey(page))
                    : EntryPage.getDefaultInstance())
        .flatMap(page -> page.getEntriesList().stream());
  }

  static ByteString getNextStartKey(EntryPage page) {
    return Keys.getSuccessor(page.getEntriesList().getLast().getKey());
  }

  /** Keeps the keys and promises of hidden versions, since a truncated page is never empty. */
  static EntryPage hideVersions(EntryPage page, Predicate<Register> isHidden) {
    EntryPage.Builder result = page.toBuilder();
    for (int index = 0; index < page.getEntriesCount(); index++) {
      if (isHidden.test(page.getEntries(index).getRegister())) {
        result.getEntriesBuilder(index).getRegisterBuilder().clearAccepted().clearVersion();
      }
    }
    return result.build();
  }
}
