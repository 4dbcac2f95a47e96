package dev.lockstep.executor.aggregate;

import dev.lockstep.executor.expression.ValueStates;
import java.lang.foreign.MemorySegment;
import org.apache.datasketches.hll.HllSketch;
import org.apache.datasketches.hll.HllUnion;
import org.apache.datasketches.hll.TgtHllType;
import org.apache.datasketches.kll.KllLongsSketch;
import org.apache.datasketches.quantilescommon.QuantileSearchCriteria;

/**
 * A summary of bounded size of the {@link ValueStates codes} of one group, in the stored form of
 * Apache DataSketches. See journal/view-sketches.md.
 */
sealed interface Sketch {
  void addCode(long code);

  /** Adds the result of {@link #toBytes} of a sketch of the same class. */
  void addSketch(byte[] encoded);

  byte[] toBytes();

  /** Returns an upper estimate of the heap that the sketch takes now. */
  long estimateHeapBytes();

  /** HyperLogLog. The estimate depends only on the set of values. */
  final class Distinct implements Sketch {
    /** The standard error is 1.04 / sqrt(2^13), or 1.15%. */
    private static final int LOG_REGISTER_COUNT = 13;

    private static final long EMPTY_HEAP_BYTES = 160;

    private final HllUnion union = new HllUnion(LOG_REGISTER_COUNT);

    @Override
    public void addCode(long code) {
      union.update(code);
    }

    @Override
    public void addSketch(byte[] encoded) {
      union.update(HllSketch.heapify(encoded));
    }

    @Override
    public byte[] toBytes() {
      return union.getResult(TgtHllType.HLL_4).toCompactByteArray();
    }

    @Override
    public long estimateHeapBytes() {
      return EMPTY_HEAP_BYTES + union.getUpdatableSerializationBytes();
    }

    /** The library's default estimator depends on the order of the values. */
    long estimateCount() {
      return Math.round(union.getResult(TgtHllType.HLL_8).getCompositeEstimate());
    }
  }

  /** KLL, which holds up to {@link #ACCURACY} values exactly, and a random sample of more. */
  final class Quantiles implements Sketch {
    /** The library's {@code k}. The rank is within 0.7% with a probability of 99%. */
    private static final int ACCURACY = 400;

    /** The library allocates this for the first value, and three times as much at most. */
    private static final int MIN_HEAP_BYTES = ACCURACY * Long.BYTES + 160;

    private final KllLongsSketch sketch = KllLongsSketch.newHeapInstance(ACCURACY);

    @Override
    public void addCode(long code) {
      sketch.update(code);
    }

    @Override
    public void addSketch(byte[] encoded) {
      sketch.merge(KllLongsSketch.heapify(MemorySegment.ofArray(encoded)));
    }

    @Override
    public byte[] toBytes() {
      return sketch.toByteArray();
    }

    @Override
    public long estimateHeapBytes() {
      return (sketch.isEstimationMode() ? 3L : 1L) * MIN_HEAP_BYTES;
    }

    long findQuantile(double fraction) {
      return sketch.getQuantile(fraction, QuantileSearchCriteria.INCLUSIVE);
    }
  }
}
