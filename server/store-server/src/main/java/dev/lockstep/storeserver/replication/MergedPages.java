package dev.lockstep.storeserver.replication;

import com.google.protobuf.ByteString;
import dev.lockstep.storeserver.disk.Keys;
import dev.lockstep.storeserver.proto.Entry;
import dev.lockstep.storeserver.proto.EntryPage;
import dev.lockstep.storeserver.proto.Register;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** Pages of one scan from several sources, cut at the last key that all of them cover. */
record MergedPages(NavigableMap<ByteString, List<Register>> registersByKey, boolean truncated) {
  static MergedPages merge(List<EntryPage> pages) {
    NavigableMap<ByteString, List<Register>> registersByKey = new TreeMap<>(Keys.ORDER);
    for (EntryPage page : pages) {
      for (Entry entry : page.getEntriesList()) {
        registersByKey
            .computeIfAbsent(entry.getKey(), _ -> new ArrayList<>())
            .add(entry.getRegister());
      }
    }
    Optional<ByteString> lastCoveredKey =
        pages.stream()
            .filter(EntryPage::getTruncated)
            .map(page -> page.getEntriesList().getLast().getKey())
            .min(Keys.ORDER);
    lastCoveredKey.ifPresent(key -> registersByKey.tailMap(key, false).clear());
    return new MergedPages(registersByKey, lastCoveredKey.isPresent());
  }
}
