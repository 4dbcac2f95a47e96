package dev.lockstep.commit;

import static java.util.Objects.requireNonNull;

import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.root.Dataset;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The datasets of recent roots. Every query adds the hint that it is about to read, so adding a
 * known hint takes no lock. Thread-safe.
 */
final class DatasetHints {
  private static final int HINTS_PER_GENERATION = 8192;

  private record Key(NodeRef root, String dataset) {}

  private record Generations(Map<Key, Dataset> current, Map<Key, Dataset> previous) {}

  private final AtomicReference<Generations> generations =
      new AtomicReference<>(new Generations(new ConcurrentHashMap<>(), Map.of()));

  void addHint(NodeRef root, String datasetKey, Dataset dataset) {
    Generations hints = requireNonNull(generations.get());
    Key key = new Key(root, datasetKey);
    if (!hints.current().containsKey(key)) {
      hints.current().put(key, dataset);
      if (hints.current().size() >= HINTS_PER_GENERATION) {
        generations.compareAndSet(
            hints, new Generations(new ConcurrentHashMap<>(), hints.current()));
      }
    }
  }

  @Nullable Dataset findHint(NodeRef root, String datasetKey) {
    Generations hints = requireNonNull(generations.get());
    Key key = new Key(root, datasetKey);
    Dataset dataset = hints.current().get(key);
    return dataset != null ? dataset : hints.previous().get(key);
  }
}
