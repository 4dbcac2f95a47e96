package dev.lockstep.common;

import com.google.common.base.Ascii;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Divides the elapsed time of one commit request among its stages. Only the request's thread uses
 * it.
 */
public final class CommitTimer {
  private static final ScopedValue<CommitTimer> CURRENT = ScopedValue.newInstance();

  /** A stage can recur, for each table or attempt. */
  public enum Stage {
    /** Waits for a core. */
    ADMISSION,
    RECEIVE,
    FINGERPRINT,
    /** Waits for the durable intent, or for another attempt with the same key. */
    OPEN,
    /** Encodes rows and runs statements. */
    EXECUTE,
    /** Waits for PUTs of files and of the data pack. */
    UPLOAD,
    /** Compares rows with those of concurrent commits. */
    VALIDATE,
    /** Waits for the sequencer. */
    PUBLISH;

    public String getLabel() {
      return Ascii.toLowerCase(name());
    }
  }

  private final MonotonicClock clock;
  private final Map<Stage, Long> nanosByStage = new EnumMap<>(Stage.class);
  private Stage stage = Stage.ADMISSION;
  private long stageStartNanos;

  public CommitTimer(MonotonicClock clock) {
    this.clock = clock;
    this.stageStartNanos = clock.getNanos();
  }

  /** Charges this thread's time to {@code nextStage} from now on, if the thread is timed. */
  public static void enterStage(Stage nextStage) {
    if (CURRENT.isBound()) {
      CURRENT.get().switchStage(nextStage);
    }
  }

  public <T, E extends Exception> T timeCommit(ScopedValue.CallableOp<T, E> commit) throws E {
    try {
      return ScopedValue.where(CURRENT, this).call(commit);
    } finally {
      switchStage(stage);
    }
  }

  private void switchStage(Stage nextStage) {
    long nowNanos = clock.getNanos();
    nanosByStage.merge(stage, nowNanos - stageStartNanos, Long::sum);
    stageStartNanos = nowNanos;
    stage = nextStage;
  }

  public Duration getStageTime(Stage timedStage) {
    return Duration.ofNanos(nanosByStage.getOrDefault(timedStage, 0L));
  }

  public Duration getTotalTime() {
    return Duration.ofNanos(nanosByStage.values().stream().mapToLong(Long::longValue).sum());
  }

  /** Returns text such as {@code admission_ms=0 receive_ms=12}. */
  public String formatStages() {
    return Arrays.stream(Stage.values())
        .map(each -> each.getLabel() + "_ms=" + getStageTime(each).toMillis())
        .collect(Collectors.joining(" "));
  }
}
