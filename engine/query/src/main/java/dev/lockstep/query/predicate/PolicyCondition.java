package dev.lockstep.query.predicate;

import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.root.Relation.Policies;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The condition of a row policy. It becomes a scan filter without DuckDB, and no row can fail it.
 */
public sealed interface PolicyCondition {
  /** Throws {@code INVALID_SQL} for a condition that a policy cannot have. */
  static PolicyCondition parse(String sql) {
    return PolicyParser.parseCondition(sql);
  }

  /**
   * Returns exactly the rows on which the condition is true. It is empty if the policy does not
   * apply: a column is missing, or has a type that does not fit.
   */
  Optional<Filter> bind(Function<String, Optional<Column>> columns, Map<String, String> claims);

  default boolean appliesTo(TableSchema schema) {
    return bind(schema::findColumn, Map.of()).isPresent();
  }

  /** Returns the name of the first column that the condition tests for equality with a claim. */
  default Optional<String> findClaimColumn() {
    return switch (this) {
      case Junction junction ->
          junction.operands().stream()
              .flatMap(operand -> operand.findClaimColumn().stream())
              .findFirst();
      case Comparison comparison ->
          Optional.of(comparison.columnName())
              .filter(_ -> comparison.isClaim() && comparison.operator() == Operator.EQUAL);
      case NullTest _ -> Optional.empty();
    };
  }

  /** AND or OR. Without operands, it is TRUE or FALSE. */
  record Junction(boolean isConjunction, List<PolicyCondition> operands)
      implements PolicyCondition {
    @Override
    public Optional<Filter> bind(
        Function<String, Optional<Column>> columns, Map<String, String> claims) {
      List<Filter> filters = new ArrayList<>();
      operands.forEach(operand -> operand.bind(columns, claims).ifPresent(filters::add));
      return filters.size() < operands.size()
          ? Optional.empty()
          : Optional.of(isConjunction ? Filter.and(filters) : Filter.or(filters));
    }
  }

  /** IS NULL, or IS NOT NULL. */
  record NullTest(String columnName, boolean matchesNull) implements PolicyCondition {
    @Override
    public Optional<Filter> bind(
        Function<String, Optional<Column>> columns, Map<String, String> claims) {
      return columns
          .apply(columnName)
          .map(
              column ->
                  matchesNull ? new Filter.IsNull(column.id()) : Filter.isNotNull(column.id()));
    }
  }

  /** Compares a column with a literal, or with the claim whose name is {@code text}. */
  record Comparison(String columnName, Operator operator, String text, boolean isClaim)
      implements PolicyCondition {
    @Override
    public Optional<Filter> bind(
        Function<String, Optional<Column>> columns, Map<String, String> claims) {
      Column column = columns.apply(columnName).orElse(null);
      if (column == null || !PolicyValues.isSupported(column.type())) {
        return Optional.empty();
      }
      Optional<Filter> filter =
          Optional.ofNullable(isClaim ? claims.get(text) : text)
              .flatMap(operand -> PolicyValues.convertText(operand, column.type()))
              .map(
                  value ->
                      new Operand.EqualRange(column.id(), value, value, true).toFilter(operator));
      return isClaim && filter.isEmpty() ? Optional.of(Filter.none()) : filter;
    }
  }

  /**
   * Returns the column that a policy of {@code table} compares with a claim: usually the tenant.
   */
  public static Optional<Integer> findClaimColumnId(Snapshot snapshot, Table table) {
    TableSchema schema = table.getSchema();
    return Stream.of(table.getId(), Policies.ALL_TABLES)
        .map(tableId -> snapshot.getPolicies(table.getName().dataset(), tableId))
        .flatMap(policies -> policies.conditionsByName().values().stream())
        .map(PolicyCondition::parse)
        .filter(condition -> condition.appliesTo(schema))
        .flatMap(condition -> condition.findClaimColumn().flatMap(schema::findColumn).stream())
        .map(Column::id)
        .findFirst();
  }
}
