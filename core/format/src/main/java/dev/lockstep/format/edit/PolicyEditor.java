package dev.lockstep.format.edit;

import dev.lockstep.format.change.Change;
import dev.lockstep.format.root.Relation.Policies;
import dev.lockstep.format.schema.TableSchema;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Edits row policies. The sequencer moves and removes them with their table, so a writer with an
 * old snapshot cannot revive a dropped policy.
 */
record PolicyEditor(NamespaceEditor namespace) {
  void editPolicy(Change.EditPolicy edit, long tableId) {
    String dataset = namespace.getDataset(edit.dataset()).name();
    Policies policies = findPolicies(dataset, tableId).orElse(Policies.createEmpty(tableId));
    Map<String, String> conditions = new HashMap<>(policies.conditionsByName());
    String condition = edit.condition();
    if (condition == null && conditions.remove(edit.name()) == null) {
      throw new ChangeRefusedException(dataset, "no longer has the policy " + edit.name());
    }
    if (condition != null && conditions.put(edit.name(), condition) != null) {
      throw new ChangeRefusedException(dataset, "already has the policy " + edit.name());
    }
    putPolicies(dataset, new Policies(tableId, conditions, policies.predecessors()));
  }

  void copyPolicies(Change.CopyPolicies copy, TableSchema schema) {
    String dataset = copy.target().name().dataset();
    long tableId = copy.target().tableId();
    putPolicies(
        dataset,
        findPolicies(dataset, tableId)
            .orElse(Policies.createEmpty(tableId))
            .copyTo(copy.successorId(), schema, copy.successorSchema()));
  }

  void movePolicies(String dataset, long tableId, String newDataset) {
    Optional<Policies> policies = findPolicies(dataset, tableId);
    removePolicies(dataset, tableId);
    policies.ifPresent(moved -> putPolicies(newDataset, moved));
  }

  void removePolicies(String dataset, long tableId) {
    if (findPolicies(dataset, tableId).isPresent()) {
      namespace.putEntry(dataset, Policies.toKey(tableId), null);
    }
  }

  private Optional<Policies> findPolicies(String dataset, long tableId) {
    return namespace.findEntry(dataset, Policies.toKey(tableId)).map(Policies.class::cast);
  }

  private void putPolicies(String dataset, Policies policies) {
    namespace.putEntry(dataset, Policies.toKey(policies.tableId()), policies);
  }
}
