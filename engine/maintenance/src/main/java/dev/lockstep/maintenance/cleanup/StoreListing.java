package dev.lockstep.maintenance.cleanup;

import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.storage.ObjectPage;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSummary;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One listing of all data and metadata objects, which continues after an error. Not thread-safe.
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

  private final ObjectStore store;
  private final Deque<KeyRange> ranges = new ArrayDeque<>();
  private final List<String> chunk = new ArrayList<>();

  /** Starts at a random key, so that passes that a failover cuts short still cover every key. */
  StoreListing(ObjectStore store, RandomGenerator random) {
    this.store = store;
    String startKey = StagingPrefix.generate(random).getPrefix();
    ranges.add(new KeyRange(StagingPrefix.ROOT, startKey, null));
    ranges.add(new KeyRange(PackId.ROOT, null, null));
    ranges.add(new KeyRange(StagingPrefix.ROOT, null, startKey));
  }

  /**
   * Returns about {@code keyCount} keys, and none at the end. They repeat until {@link
   * #finishChunk}.
   */
  List<String> readChunk(int keyCount) {
    while (chunk.size() < keyCount && !ranges.isEmpty()) {
      KeyRange range = ranges.getFirst();
      ObjectPage page = store.listObjects(range.prefix, range.startAfter);
      ranges.removeFirst();
      page.objects().stream().map(ObjectSummary::key).filter(range::reaches).forEach(chunk::add);
      if (page.truncated() && range.reaches(page.objects().getLast().key())) {
        ranges.addFirst(new KeyRange(range.prefix, chunk.getLast(), range.lastKey));
      }
    }
    return List.copyOf(chunk);
  }

  void finishChunk() {
    chunk.clear();
  }
}
