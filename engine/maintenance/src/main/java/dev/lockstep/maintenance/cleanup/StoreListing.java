package dev.lockstep.maintenance.cleanup;

import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.storage.ObjectPage;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSummary;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One listing of all data and metadata objects, which continues after an error. A range with more
 * than one page is halved, so that a large store is listed by many requests at once. Not
 * thread-safe.
 */
final class StoreListing {
  /**
   * The keys under {@code prefix} that are above {@code startAfter} and at most {@code lastKey}.
   */
  private record KeyRange(String prefix, @Nullable String startAfter, @Nullable String lastKey) {
    boolean reaches(String key) {
      return lastKey == null || key.compareTo(lastKey) <= 0;
    }
  }

  private static final int MAX_CONCURRENT_PAGES = 32;
  private static final int KEYS_PER_PAGE = 1_000;
  private static final int DIRECTORY_COUNT = 256;

  private final ObjectStore store;
  private final Scheduler scheduler;
  private final Deque<KeyRange> ranges = new ArrayDeque<>();
  private final List<String> chunk = new ArrayList<>();

  /** Starts at a random key, so that passes that a failover cuts short still cover every key. */
  StoreListing(ObjectStore store, Scheduler scheduler) {
    this.store = store;
    this.scheduler = scheduler;
    String startKey = StagingPrefix.generate(scheduler.getRandom()).getPrefix();
    ranges.add(new KeyRange(StagingPrefix.ROOT, startKey, null));
    ranges.add(new KeyRange(PackId.ROOT, null, null));
    ranges.add(new KeyRange(StagingPrefix.ROOT, null, startKey));
  }

  /**
   * Returns about {@code keyCount} keys, and none at the end. They repeat until {@link
   * #finishChunk}.
   */
  List<String> readChunk(int keyCount) {
    int concurrency = Math.clamp(keyCount / KEYS_PER_PAGE, 1, MAX_CONCURRENT_PAGES);
    while (chunk.size() < keyCount && !ranges.isEmpty()) {
      List<KeyRange> listed = ranges.stream().limit(concurrency).toList();
      List<ObjectPage> pages =
          scheduler.mapConcurrently(
              listed, range -> store.listObjects(range.prefix, range.startAfter));
      listed.forEach(_ -> ranges.removeFirst());
      for (int index = listed.size() - 1; index >= 0; index--) {
        addPage(listed.get(index), pages.get(index), concurrency);
      }
    }
    return List.copyOf(chunk);
  }

  private void addPage(KeyRange range, ObjectPage page, int concurrency) {
    page.objects().stream().map(ObjectSummary::key).filter(range::reaches).forEach(chunk::add);
    if (!page.truncated() || !range.reaches(page.objects().getLast().key())) {
      return;
    }
    String startAfter = page.objects().getLast().key();
    String middle = ranges.size() + 1 < concurrency ? findMiddle(startAfter, range.lastKey) : null;
    if (middle != null) {
      ranges.addFirst(new KeyRange(range.prefix, middle, range.lastKey));
    }
    ranges.addFirst(
        new KeyRange(range.prefix, startAfter, middle == null ? range.lastKey : middle));
  }

  /** Returns a data directory between two keys, or null if there is none. */
  private static @Nullable String findMiddle(String startKey, @Nullable String lastKey) {
    if (!startKey.startsWith(StagingPrefix.ROOT)) {
      return null;
    }
    List<String> directories =
        IntStream.range(0, DIRECTORY_COUNT)
            .mapToObj(index -> "%s%02x".formatted(StagingPrefix.ROOT, index))
            .filter(
                key ->
                    key.compareTo(startKey) > 0 && (lastKey == null || key.compareTo(lastKey) < 0))
            .toList();
    return directories.isEmpty() ? null : directories.get(directories.size() / 2);
  }

  void finishChunk() {
    chunk.clear();
  }
}
