package dev.lockstep.query.bind;

import com.google.common.base.Suppliers;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.root.Predecessor;
import dev.lockstep.format.root.Relation.Policies;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.Tenant;
import dev.lockstep.query.predicate.PolicyCondition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Applies the latest policies to a table of any version, for one statement of a tenant. */
final class RowPolicies {
  private final Map<String, String> claims;
  private final Supplier<Snapshot> latest;

  RowPolicies(Tenant tenant) {
    this.claims = tenant.claims();
    this.latest = Suppliers.memoize(tenant.latestSnapshot()::get);
  }

  /** Returns the rows that any policy allows, or empty if no policy applies to {@code table}. */
  Optional<Filter> findRowFilter(Table table) {
    Table successor = findSuccessor(table).orElse(null);
    if (successor == null) {
      return Optional.empty();
    }
    Predecessor predecessor = findPredecessor(successor, table).orElseThrow();
    Function<String, Optional<Column>> columns =
        name -> predecessor.findColumn(table.getSchema(), successor.getSchema(), name);
    List<Filter> filters = new ArrayList<>(1);
    for (long tableId : new long[] {successor.getId(), Policies.ALL_TABLES}) {
      for (String condition :
          latest
              .get()
              .getPolicies(table.getName().dataset(), tableId)
              .conditionsByName()
              .values()) {
        PolicyCondition.parse(condition).bind(columns, claims).ifPresent(filters::add);
      }
    }
    return filters.isEmpty() ? Optional.empty() : Optional.of(Filter.or(filters));
  }

  boolean hasPolicy(String dataset) {
    return latest.get().findDataset(dataset).stream()
        .flatMap(found -> latest.get().listPolicies(found).stream())
        .anyMatch(policies -> !policies.conditionsByName().isEmpty());
  }

  private Optional<Predecessor> findPredecessor(Table successor, Table table) {
    return latest
        .get()
        .getPolicies(table.getName().dataset(), successor.getId())
        .findPredecessor(table.getId());
  }

  /** Returns what {@code table} has become in its dataset, after any renames and replacements. */
  private Optional<Table> findSuccessor(Table table) {
    Snapshot snapshot = latest.get();
    String dataset = table.getName().dataset();
    Predicate<Table> isSuccessor = candidate -> findPredecessor(candidate, table).isPresent();
    return snapshot
        .findTable(table.getName())
        .filter(isSuccessor)
        .or(
            () ->
                snapshot.findDataset(dataset).stream()
                    .flatMap(found -> snapshot.listTables(found).stream())
                    .filter(isSuccessor)
                    .findFirst());
  }
}
