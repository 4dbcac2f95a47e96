package dev.lockstep.commit.witness;

import com.google.protobuf.ByteString;
import dev.lockstep.commit.proto.DatasetReference;
import dev.lockstep.commit.proto.PackDelta;
import dev.lockstep.commit.proto.PublishedDatasets;
import dev.lockstep.commit.proto.WitnessRequest;
import dev.lockstep.commit.proto.WitnessResponse;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.root.RootPointer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * A witness's greatest pointer, and the datasets that it knows at that pointer. Thread-safe.
 *
 * <p>A pack's delta arrives before its root swap and is keyed by its pointer. So the datasets
 * follow the pointer whoever merges it, and the delta of a fenced pack is never applied.
 */
final class WitnessState {
  private static final int MAX_DATASETS = 100_000;
  private static final int MAX_DELTAS = 256;

  private record Delta(RootPointer previous, List<DatasetReference> datasets) {}

  private final SequencedMap<RootPointer, Delta> deltas = new LinkedHashMap<>();
  private final Map<String, DatasetReference> datasets = new HashMap<>();
  private final long startId;
  private final MonotonicClock clock;
  private RootPointer pointer;
  private ByteString encodedPointer;

  /** Every dataset that has changed after this sequence is in {@link #datasets}. */
  private long baseSequence;

  WitnessState(RootPointer pointer, long startId, MonotonicClock clock) {
    this.clock = clock;
    this.startId = startId;
    this.pointer = pointer;
    this.encodedPointer = pointer.toBytes();
    this.baseSequence = pointer.getSequence();
  }

  synchronized WitnessResponse applyRequest(WitnessRequest request) {
    if (request.hasDelta()) {
      addDelta(request.getDelta());
    }
    if (!request.getPointer().isEmpty()) {
      mergePointer(RootPointer.fromBytes(request.getPointer()));
    }
    if (request.hasPublishedDatasets()) {
      addDatasets(request.getPublishedDatasets());
    }
    if (datasets.size() > MAX_DATASETS) {
      clearDatasets();
    }
    WitnessResponse.Builder response =
        WitnessResponse.newBuilder()
            .setPointer(encodedPointer)
            .setSequence(pointer.getSequence())
            .setStartId(startId)
            .setClockNanos(clock.getNanos());
    for (String key : request.getDatasetKeysList()) {
      DatasetReference dataset = datasets.get(key);
      if (dataset != null) {
        response.addDatasets(dataset);
      }
    }
    return response.build();
  }

  private void addDelta(PackDelta delta) {
    deltas.put(
        RootPointer.fromBytes(delta.getPointer()),
        new Delta(RootPointer.fromBytes(delta.getPreviousPointer()), delta.getDatasetsList()));
    if (deltas.size() > MAX_DELTAS) {
      deltas.pollFirstEntry();
    }
  }

  private void mergePointer(RootPointer merged) {
    if (merged.getSequence() <= pointer.getSequence()) {
      return;
    }
    Deque<Delta> chain = new ArrayDeque<>();
    for (Delta delta = deltas.remove(merged); delta != null; ) {
      chain.addFirst(delta);
      delta = delta.previous().equals(pointer) ? null : deltas.remove(delta.previous());
    }
    boolean hasGap = chain.isEmpty() || !chain.getFirst().previous().equals(pointer);
    pointer = merged;
    encodedPointer = merged.toBytes();
    if (hasGap) {
      clearDatasets();
      return;
    }
    for (Delta delta : chain) {
      delta.datasets().forEach(dataset -> datasets.put(dataset.getKey(), dataset));
    }
  }

  private void addDatasets(PublishedDatasets published) {
    if (published.getSequence() >= baseSequence
        && published.getSequence() <= pointer.getSequence()) {
      published
          .getDatasetsList()
          .forEach(dataset -> datasets.putIfAbsent(dataset.getKey(), dataset));
    }
  }

  private void clearDatasets() {
    datasets.clear();
    baseSequence = pointer.getSequence();
  }
}
