package dev.lockstep.transaction.model;

import dev.lockstep.transaction.Operation;
import java.util.function.Consumer;

/** An operation, its text for failure messages, and its effect on the model. */
record Step(Operation operation, String description, Consumer<ModelCommit> effect) {
  static Step ofSql(String sql, Consumer<ModelCommit> effect) {
    return new Step(Operation.Sql.of(sql), sql, effect);
  }

  @Override
  public String toString() {
    return description;
  }
}
