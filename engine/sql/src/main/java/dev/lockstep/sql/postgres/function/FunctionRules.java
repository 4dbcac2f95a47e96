package dev.lockstep.sql.postgres.function;

import com.google.common.collect.ImmutableMap;
import dev.lockstep.sql.postgres.FunctionRule;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** The rules by lower-case function name or operator symbol. A call without one is unchanged. */
public final class FunctionRules {
  private static final ImmutableMap<String, FunctionRule> RULES = createRules();

  private static final Pattern UNSCALED_NUMERIC_FUNCTIONS =
      Pattern.compile(
          """
          abs|sign|sqrt|exp|ln|log(10)?|pow(er)?|ceil(ing)?|floor|round|trunc|trim_scale|mod|div|width_bucket\
          |count|min|max|sum|avg|stddev(_pop|_samp)?|var(iance|_pop|_samp)|lag|lead|(first|last|nth)_value\
          |to_char|concat(_ws)?|format|quote_\\w+|pg_typeof|pg_size_pretty|\\w*to_jsonb?|jsonb?_(build_\\w+|(object_)?agg)\
          |array_(agg|append|prepend|cat|position|remove|to_string)|unnest|struct_extract""");
  private static final Pattern TYPE_INDEPENDENT_RULES =
      Pattern.compile(
          "count|min|max|sum|abs|lag|lead|(first|last|nth)_value|array_agg|unnest|bool_(and|or)|every|upper|lower");

  private static final Set<String> AGGREGATE_NAMES = listAggregateNames();

  private FunctionRules() {}

  /** Returns whether {@code name} is an aggregate or a window function that has a rule. */
  public static boolean isAggregate(String name) {
    return AGGREGATE_NAMES.contains(name) || name.endsWith("_agg");
  }

  private static Set<String> listAggregateNames() {
    RuleTable rules = new RuleTable();
    AggregateRules.addRules(rules);
    return rules.build().keySet();
  }

  /** Returns false if such an argument must be cast to double precision first. */
  public static boolean acceptsUnscaledNumeric(String name) {
    return UNSCALED_NUMERIC_FUNCTIONS.matcher(name).matches();
  }

  /** Returns whether the rule of {@code name} could be wrong for an argument of an unknown type. */
  public static boolean needsArgumentTypes(String name) {
    return RULES.containsKey(name) && !TYPE_INDEPENDENT_RULES.matcher(name).matches();
  }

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
