package dev.lockstep.sql.postgres.function;

import com.google.common.collect.ImmutableMap;
import dev.lockstep.sql.postgres.FunctionRule;
import java.util.Optional;

/** The rules by lower-case function name or operator symbol. A call without one is unchanged. */
public final class FunctionRules {
  private static final ImmutableMap<String, FunctionRule> RULES =
      ImmutableMap.<String, FunctionRule>builder().buildOrThrow();

  private FunctionRules() {}

  public static Optional<FunctionRule> findRule(String name) {
    return Optional.ofNullable(RULES.get(name));
  }
}
