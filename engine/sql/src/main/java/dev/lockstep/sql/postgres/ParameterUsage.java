package dev.lockstep.sql.postgres;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The types that a pass over a statement gives to bound parameters without a declared type. In
 * PostgreSQL the first use decides, so a parameter whose uses differ needs another pass.
 */
final class ParameterUsage {
  private final Set<Expression> untypedParameters = new HashSet<>();
  private final Map<Expression, SqlType> firstTypes = new HashMap<>();
  private final Map<Expression, SqlType> fixedTypes = new HashMap<>();

  private final Map<String, Expression> literalSlots = new HashMap<>();

  /** {@code literals} are those of a {@link QueryShape}. Each use of one has its own type. */
  ParameterUsage(List<Expression> parameters, List<Expression> literals) {
    literals.forEach(literal -> literalSlots.put(literal.getSql(), literal));
    parameters.stream()
        .filter(value -> value.isConstant())
        .filter(value -> value.getType().equals(SqlType.UNKNOWN))
        .forEach(untypedParameters::add);
  }

  Optional<Expression> findLiteralSlot(String placeholder) {
    return Optional.ofNullable(literalSlots.get(placeholder));
  }

  void recordType(Expression value, SqlType type) {
    if (untypedParameters.contains(value)) {
      SqlType firstType = firstTypes.computeIfAbsent(value, _ -> type);
      if (firstType.kind() != type.kind() && firstType.kind() != SqlType.Kind.TEXT) {
        fixedTypes.put(value, firstType);
      }
    }
  }

  /** Returns the type of the first use of {@code parameter}, if a later use has had another. */
  Optional<SqlType> findFixedType(Expression parameter) {
    return Optional.ofNullable(fixedTypes.get(parameter));
  }

  boolean needsSecondPass() {
    return !fixedTypes.isEmpty();
  }
}
