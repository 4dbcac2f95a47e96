package dev.lockstep.executor.expression;

import dev.lockstep.executor.rows.MemoryAccount;

/** The statement that an {@link Evaluator} charges for its buffers. Thread-safe. */
public interface EvaluationContext extends MemoryAccount {
  /** For constants and single rows, whose cost the length of the statement bounds. */
  EvaluationContext UNLIMITED =
      new EvaluationContext() {
        @Override
        public void checkActive() {}

        @Override
        public void reserveBytes(long byteCount) {}
      };

  /** Throws if the statement has timed out or been cancelled, and may yield to other work. */
  void checkActive();
}
