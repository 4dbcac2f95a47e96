package dev.lockstep.transaction.ddl;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.root.Definition;
import dev.lockstep.format.root.Predecessor;
import dev.lockstep.format.root.Relation.Policies;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.predicate.PolicyCondition;
import dev.lockstep.transaction.sql.DdlStatement;
import dev.lockstep.transaction.sql.DdlStatement.PolicyScope;
import dev.lockstep.transaction.workspace.BoundTable;
import dev.lockstep.transaction.workspace.Workspace;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates and drops row policies, and keeps them valid when their tables change. */
record PolicyDefinitions(Workspace workspace) {
  // Commits to neighboring tables rewrite the tree node that holds the policies.
  private static final int MAX_CONDITION_LENGTH = 2_000;
  private static final int MAX_POLICY_COUNT = 16;

  void createPolicy(DdlStatement.CreatePolicy create) {
    PolicyScope scope = create.scope();
    BoundTable table = resolveScope(scope);
    String sql = create.condition().toString();
    Set<String> names = getConditions(scope.dataset(), table).keySet();
    if (names.contains(Identifiers.normalize(create.name()))) {
      throw new LockstepException(
          ErrorCode.INVALID_SQL, "policy %s on %s already exists".formatted(create.name(), scope));
    }
    if (sql.length() > MAX_CONDITION_LENGTH || names.size() >= MAX_POLICY_COUNT) {
      throw new LockstepException(
          ErrorCode.LIMIT_EXCEEDED,
          "%s can have MAX_POLICY_COUNT=%d policies, each of MAX_CONDITION_LENGTH=%d characters"
              .formatted(scope, MAX_POLICY_COUNT, MAX_CONDITION_LENGTH));
    }
    PolicyCondition condition = PolicyCondition.parse(sql);
    if (table != null && !condition.appliesTo(table.schema())) {
      throw new LockstepException(
          ErrorCode.INVALID_SQL,
          "the condition (%s) does not fit %s: each column must exist, must not be FLOAT, DOUBLE, BLOB or JSON, and must be able to hold its literals"
              .formatted(sql, scope));
    }
    addChange(scope, table, create.name(), sql);
  }

  void dropPolicy(DdlStatement.DropPolicy drop) {
    BoundTable table = resolveScope(drop.scope());
    if (getConditions(drop.scope().dataset(), table)
        .containsKey(Identifiers.normalize(drop.name()))) {
      addChange(drop.scope(), table, drop.name(), null);
    } else if (drop.ifExists()) {
      workspace.getReads().recordDefinition(new Definition.RelationList(drop.scope().dataset()));
    } else {
      throw new LockstepException(
          ErrorCode.INVALID_SQL,
          "policy %s on %s does not exist".formatted(drop.name(), drop.scope()));
    }
  }

  /** Refuses a schema to which a policy of {@code table} would no longer apply. */
  void checkColumnsKept(BoundTable table, TableSchema schema) {
    for (Map.Entry<String, String> policy : listPolicies(table)) {
      PolicyCondition condition = PolicyCondition.parse(policy.getValue());
      if (condition.appliesTo(table.schema()) && !condition.appliesTo(schema)) {
        throw new LockstepException(
            ErrorCode.INVALID_SQL,
            "policy %s depends on this column of %s; drop the policy first"
                .formatted(policy.getKey(), table.name()));
      }
    }
  }

  /** Refuses an old version of {@code table} in which a policy would test another column. */
  void checkRestore(BoundTable table, Table source) {
    Predecessor predecessor =
        workspace
            .getSnapshot()
            .getPolicies(table.name().dataset(), table.id())
            .findPredecessor(source.getId())
            .orElse(null);
    if (predecessor == null) {
      return;
    }
    TableSchema schema = source.getSchema();
    Function<String, Optional<Column>> keptColumns =
        name ->
            predecessor
                .findColumn(schema, table.schema(), name)
                .filter(column -> schema.findColumn(name).equals(Optional.of(column)));
    for (Map.Entry<String, String> policy : listPolicies(table)) {
      PolicyCondition condition = PolicyCondition.parse(policy.getValue());
      if (condition.appliesTo(table.schema())
          && condition.appliesTo(schema)
          && condition.bind(keptColumns, Map.of()).isEmpty()) {
        throw new LockstepException(
            ErrorCode.INVALID_REQUEST,
            "policy %s names a column of %s whose name another column had at that version; drop the policy first"
                .formatted(policy.getKey(), table.name()));
      }
    }
  }

  /** Gives the policies of {@code replaced}, which is not dropped yet, to its successor. */
  void copyPolicies(BoundTable replaced, long successorId, TableSchema successorSchema) {
    if (!listPolicies(replaced).isEmpty()) {
      workspace.addDefinitionChange(
          new Change.CopyPolicies(replaced.toTarget(), successorId, successorSchema));
    }
  }

  /** Makes the commit conflict with a change of the policies after its base version. */
  void recordPolicyRead(BoundTable table) {
    workspace
        .getReads()
        .recordDefinition(new Definition.TablePolicies(table.name().dataset(), table.id()));
  }

  private List<Map.Entry<String, String>> listPolicies(BoundTable table) {
    recordPolicyRead(table);
    String dataset = table.name().dataset();
    return Stream.of(getConditions(dataset, table), getConditions(dataset, null))
        .flatMap(conditions -> conditions.entrySet().stream())
        .toList();
  }

  /** Checks the right, and returns null for all tables of a dataset. */
  private @Nullable BoundTable resolveScope(PolicyScope scope) {
    workspace.getRights().checkPolicyChange();
    if (workspace.getSnapshot().findDataset(scope.dataset()).isEmpty()) {
      throw new LockstepException(
          ErrorCode.TABLE_NOT_FOUND, "dataset '%s' does not exist".formatted(scope.dataset()));
    }
    TableName name = scope.table();
    return name == null ? null : workspace.resolveTable(name);
  }

  private Map<String, String> getConditions(String dataset, @Nullable BoundTable table) {
    return workspace
        .getSnapshot()
        .getPolicies(dataset, table == null ? Policies.ALL_TABLES : table.id())
        .conditionsByName();
  }

  private void addChange(
      PolicyScope scope, @Nullable BoundTable table, String name, @Nullable String condition) {
    workspace.addDefinitionChange(
        new Change.EditPolicy(
            scope.dataset(),
            table == null ? null : table.toTarget(),
            Identifiers.normalize(name),
            condition));
  }
}
