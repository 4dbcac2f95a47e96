package dev.lockstep.common;

import java.util.EnumMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The heap of one run of a load. Readers and encoders declare what they are about to hold. If that
 * is not free, the run ends with an exception, and {@link LoadQueue} starts another one later. So
 * no load waits while it holds memory. Only the thread of the run may use it.
 */
public final class LoadMemory {
  /** Each purpose keeps the largest size that was declared for it. */
  public enum Purpose {
    FOOTER,
    /** Pages, batches or records, as the input format has them. */
    INPUT,
    /** The decoded structs, lists and maps of one row. */
    NESTED_VALUES,
    /** Converted values and their encoded forms. */
    ROW_GROUPS
  }

  private static final ScopedValue<LoadMemory> CURRENT = ScopedValue.newInstance();

  /** Null outside a node's load, where nothing is reserved. */
  private final LoadQueue.@Nullable Grant grant;

  private final Runnable checkpoint;
  private final Map<Purpose, Long> bytesByPurpose = new EnumMap<>(Purpose.class);
  private long declaredBytes;

  LoadMemory(LoadQueue.@Nullable Grant grant, Runnable checkpoint) {
    this.grant = grant;
    this.checkpoint = checkpoint;
  }

  /** Returns the memory of the load that runs on this thread, or one without a limit. */
  public static LoadMemory getCurrent() {
    return CURRENT.isBound() ? CURRENT.get() : new LoadMemory(null, () -> {});
  }

  <T> T runAsCurrent(Supplier<T> load) {
    return ScopedValue.where(CURRENT, this).call(load::get);
  }

  /**
   * Raises the reservation for {@code purpose} to {@code byteCount}. Callers must let a {@link
   * LockstepException} propagate.
   */
  public void reserveBytes(Purpose purpose, long byteCount) {
    long previousBytes = bytesByPurpose.getOrDefault(purpose, 0L);
    if (grant != null && byteCount > previousBytes) {
      declaredBytes += byteCount - previousBytes;
      bytesByPurpose.put(purpose, byteCount);
      grant.ensureBytes(declaredBytes);
    }
  }

  /** Forgets all declarations, after the load has dropped what it held. It keeps its grant. */
  public void clearDeclarations() {
    bytesByPurpose.clear();
    declaredBytes = 0;
  }

  /** Declares that the load occupies a thread for long, however little memory it needs. */
  public void markLarge() {
    if (grant != null) {
      grant.ensureLarge();
    }
  }

  /** Throws if the load was cancelled. */
  public void checkActive() {
    checkpoint.run();
  }
}
