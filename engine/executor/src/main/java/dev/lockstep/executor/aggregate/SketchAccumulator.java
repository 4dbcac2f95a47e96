package dev.lockstep.executor.aggregate;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.lockstep.executor.expression.Constants;
import dev.lockstep.executor.expression.ValueStates;
import dev.lockstep.executor.expression.ValueType;
import dev.lockstep.executor.plan.AggregateCall;
import dev.lockstep.executor.rows.MemoryAccount;
import dev.lockstep.scan.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Builds a {@link Sketch} for each group, from values or from the states of other groups. */
final class SketchAccumulator<S extends Sketch> implements Accumulator {
  /** Most groups of a fine view have few rows, and a sketch would take kilobytes for each. */
  private static final int MAX_BUFFERED_CODE_COUNT = 128;

  private static final long[] NO_CODES = {};

  /** The codes of a group, until it has too many or receives a sketch. */
  private final class Group {
    long[] codes = NO_CODES;
    int codeCount;
    @Nullable S sketch;
    long reservedBytes;

    void addCode(long code) {
      if (sketch != null || codeCount == MAX_BUFFERED_CODE_COUNT) {
        keepSketch().addCode(code);
      } else {
        if (codeCount == codes.length) {
          codes = Arrays.copyOf(codes, Math.max(4, 2 * codeCount));
        }
        codes[codeCount++] = code;
      }
    }

    S keepSketch() {
      if (sketch == null) {
        sketch = toSketch();
        codes = NO_CODES;
        codeCount = 0;
      }
      return sketch;
    }

    S toSketch() {
      if (sketch != null) {
        return sketch;
      }
      S created = factory.get();
      for (int index = 0; index < codeCount; index++) {
        created.addCode(codes[index]);
      }
      return created;
    }

    void reserveGrowth() {
      long byteCount =
          sketch == null ? (long) codes.length * Long.BYTES : sketch.estimateHeapBytes();
      if (byteCount > reservedBytes) {
        memory.reserveBytes(byteCount - reservedBytes);
        reservedBytes = byteCount;
      }
    }
  }

  private final Supplier<S> factory;
  private final boolean readsStates;
  private final Function<S, Object> finisher;
  private final @Nullable Object emptyResult;
  private final MemoryAccount memory;
  private final List<Group> groups = new ArrayList<>();

  private SketchAccumulator(
      Supplier<S> factory,
      AggregateCall call,
      Function<S, Object> finisher,
      @Nullable Object emptyResult,
      MemoryAccount memory) {
    this.factory = factory;
    this.readsStates = call.name().startsWith(AggregateCall.MERGE_PREFIX);
    this.finisher = finisher;
    this.emptyResult = emptyResult;
    this.memory = memory;
  }

  /** Returns the accumulator whose result is the sketch itself, or NULL without a value. */
  static <S extends Sketch> Accumulator createState(
      Supplier<S> factory, AggregateCall call, MemoryAccount memory) {
    return new SketchAccumulator<>(
        factory, call, sketch -> UnsafeByteOperations.unsafeWrap(sketch.toBytes()), null, memory);
  }

  static Accumulator createDistinctCount(AggregateCall call, MemoryAccount memory) {
    return new SketchAccumulator<>(
        Sketch.Distinct::new, call, Sketch.Distinct::estimateCount, 0L, memory);
  }

  static Accumulator createQuantile(AggregateCall call, MemoryAccount memory) {
    double fraction =
        (Double)
            requireNonNull(Constants.cast(requireNonNull(call.option()), ValueType.DOUBLE).value());
    return new SketchAccumulator<>(
        Sketch.Quantiles::new,
        call,
        sketch -> {
          long code = sketch.findQuantile(fraction);
          return call.type().isFloating() ? (Object) ValueStates.decodeDouble(code) : (Object) code;
        },
        null,
        memory);
  }

  @Override
  public void ensureGroups(int groupCount) {
    while (groups.size() < groupCount) {
      groups.add(new Group());
    }
  }

  @Override
  public void addRows(List<Vector> inputs, int[] groupIds, int start, int end) {
    Vector input = inputs.getFirst();
    for (int row = start; row < end; row++) {
      if (input.isNull(row)) {
        continue;
      }
      Group group = groups.get(groupIds[row]);
      if (!readsStates) {
        group.addCode(ValueStates.encodeValue(input, row));
      } else {
        ByteString state = (ByteString) input.getObjects()[row];
        if (ValueStates.hasOneValue(state)) {
          group.addCode(ValueStates.readCode(state));
        } else {
          group.keepSketch().addSketch(state.toByteArray());
        }
      }
      group.reserveGrowth();
    }
  }

  @Override
  public void addGroups(Accumulator other, int[] sources, int[] targets, int groupCount) {
    for (int index = 0; index < groupCount; index++) {
      SketchAccumulator<?>.Group source = ((SketchAccumulator<?>) other).groups.get(sources[index]);
      Group target = groups.get(targets[index]);
      if (source.sketch != null) {
        target.keepSketch().addSketch(source.sketch.toBytes());
      }
      for (int codeIndex = 0; codeIndex < source.codeCount; codeIndex++) {
        target.addCode(source.codes[codeIndex]);
      }
      target.reserveGrowth();
    }
  }

  @Override
  public @Nullable Object getResult(int groupId) {
    Group group = groups.get(groupId);
    if (group.sketch == null && group.codeCount == 0) {
      return emptyResult;
    }
    Object result = finisher.apply(group.toSketch());
    if (result instanceof ByteString state) {
      memory.reserveBytes(state.size());
    }
    return result;
  }
}
