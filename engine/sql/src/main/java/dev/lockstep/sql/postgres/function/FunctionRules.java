package dev.lockstep.sql.postgres.function;

import com.google.common.collect.ImmutableMap;
import dev.lockstep.sql.postgres.FunctionRule;
import java.util.Optional;

/** The rules by lower-case function name or operator symbol. A call without one is unchanged. */
public final class FunctionRules {
  private static final ImmutableMap<String, FunctionRule> RULES = createRules();

  private FunctionRules() {}

  public static Optional<FunctionRule> findRule(String name) {
    return Optional.ofNullable(RULES.get(name));
  }

  private static ImmutableMap<String, FunctionRule> createRules() {
    RuleTable rules = new RuleTable();
    AggregateRules.addRules(rules);
    ArrayRules.addRules(rules);
    DateFieldRules.addRules(rules);
    DateTimeRules.addRules(rules);
    JsonConstructorRules.addRules(rules);
    JsonRules.addRules(rules);
    MathRules.addRules(rules);
    RegexRules.addRules(rules);
    StringRules.addRules(rules);
    SystemRules.addRules(rules);
    return rules.build();
  }
}
