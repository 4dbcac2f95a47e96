package dev.lockstep.query.bind;

import com.google.common.base.Suppliers;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.root.Relation.Policies;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.root.Successor;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.Tenant;
import dev.lockstep.query.predicate.PolicyCondition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** Applies the latest policies to a table of any version, for one statement of a tenant. */
public final class RowPolicies {
  private final Map<String, String> claims;
  private final Supplier<Snapshot> latest;

  public RowPolicies(Tenant tenant) {
    this.claims = tenant.claims();
    this.latest = Suppliers.memoize(tenant.latestSnapshot()::get);
  }

  /** Returns the rows that any policy allows, or empty if no policy applies to {@code table}. */
  public Optional<Filter> findRowFilter(Table table) {
    Successor successor = Successor.findSuccessor(latest.get(), table).orElse(null);
    if (successor == null) {
      return Optional.empty();
    }
    List<Filter> filters = new ArrayList<>(1);
    for (long tableId : new long[] {successor.table().getId(), Policies.ALL_TABLES}) {
      for (String condition :
          latest
              .get()
              .getPolicies(table.getName().dataset(), tableId)
              .conditionsByName()
              .values()) {
        PolicyCondition.parse(condition)
            .bind(successor::findOldColumn, claims)
            .ifPresent(filters::add);
      }
    }
    return filters.isEmpty() ? Optional.empty() : Optional.of(Filter.or(filters));
  }

  boolean hasPolicy(String dataset) {
    return latest.get().findDataset(dataset).stream()
        .flatMap(found -> latest.get().listPolicies(found).stream())
        .anyMatch(policies -> !policies.conditionsByName().isEmpty());
  }
}
