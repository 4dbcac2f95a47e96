package dev.lockstep.sql.postgres.function;

import static dev.lockstep.sql.postgres.function.Templates.castResult;
import static dev.lockstep.sql.postgres.function.Templates.expandTemplate;
import static dev.lockstep.sql.postgres.function.Templates.renderResolved;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.FunctionRule;
import dev.lockstep.sql.postgres.SqlType;

/** Collects rules. Each {@code names} parameter lists function names, separated by spaces. */
final class RuleTable {
  private final ImmutableMap.Builder<String, FunctionRule> rules = ImmutableMap.builder();

  void addRule(String names, FunctionRule rule) {
    Splitter.on(' ').split(names).forEach(name -> rules.put(name, rule));
  }

  /** Adds functions with the same meaning in DuckDB. Untyped arguments get the parameter types. */
  void addEquivalent(String names, SqlType... parameterTypes) {
    addRule(names, call -> renderResolved(call, parameterTypes));
  }

  /** Adds functions whose result differs from DuckDB's only in its type. */
  void addWithResultCast(String names, SqlType resultType, SqlType... parameterTypes) {
    addRule(names, call -> castResult(renderResolved(call, parameterTypes), resultType));
  }

  /** Adds functions that have one signature. A call with another argument count is DuckDB's. */
  void addTemplate(String names, SqlType resultType, String template, SqlType... parameterTypes) {
    addRule(
        names,
        call ->
            call.arguments().size() != parameterTypes.length
                ? call.render()
                : expandTemplate(
                    resultType,
                    template,
                    Templates.resolveArguments(call, parameterTypes).toArray(Expression[]::new)));
  }

  void addRefusal(String names, String advice) {
    addRule(
        names,
        call -> {
          throw DialectException.createUnsupported("the function " + call.name(), advice);
        });
  }

  ImmutableMap<String, FunctionRule> build() {
    return rules.buildOrThrow();
  }
}
