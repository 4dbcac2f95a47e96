package dev.lockstep.transaction.ddl;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.root.Definition;
import dev.lockstep.format.root.Relation.Policies;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.root.Successor;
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
    if (!fitsScope(condition, scope.dataset(), table)) {
      throw new LockstepException(
          ErrorCode.INVALID_SQL,
          "the condition (%s) does not fit %s: each column must exist, must not be FLOAT, DOUBLE, BLOB or JSON, and must be able to hold its literals"
              .formatted(sql, table == null ? "any table of dataset " + scope.dataset() : scope));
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
    for (Map.Entry<String, String> policy : listPolicies(table.name().dataset(), table.id())) {
      PolicyCondition condition = PolicyCondition.parse(policy.getValue());
      if (condition.appliesTo(table.schema()) && !condition.appliesTo(schema)) {
        throw new LockstepException(
            ErrorCode.INVALID_SQL,
            "policy %s depends on this column of %s; drop the policy first"
                .formatted(policy.getKey(), table.name()));
      }
    }
  }

  /**
   * Refuses an old version of the table {@code name} in which a policy would test another column.
   *
   * @param replaced the table that has that name now, if any
   */
  void checkRestore(
      TableName name, @Nullable BoundTable replaced, Table source, Snapshot sourceSnapshot) {
    List<Map.Entry<String, String>> policies =
        listPolicies(name.dataset(), replaced == null ? Policies.ALL_TABLES : replaced.id());
    if (policies.isEmpty()) {
      return;
    }
    Optional<Successor> successor =
        Successor.findSuccessor(workspace.getUnobservedSnapshot(), source);
    boolean replacesSource =
        source.getName().equals(name)
            || (replaced != null
                && successor.filter(found -> found.table().getId() == replaced.id()).isPresent());
    if (!replacesSource) {
      return;
    }
    for (Map.Entry<String, String> policy : policies) {
      PolicyCondition condition = PolicyCondition.parse(policy.getValue());
      if (!condition.appliesTo(source.getSchema())) {
        continue;
      }
      if (successor.isPresent() && condition.appliesTo(successor.get().table().getSchema())) {
        if (!keepsColumns(condition, successor.get())) {
          throw createRestoreRefusal(
              policy.getKey(), name, "whose name another column had at that version");
        }
      } else if (!hasCondition(sourceSnapshot, source, policy.getValue())) {
        throw createRestoreRefusal(
            policy.getKey(),
            name,
            "that cannot be traced back to that version, which precedes the policy");
      }
    }
  }

  private static boolean keepsColumns(PolicyCondition condition, Successor successor) {
    TableSchema oldSchema = successor.oldTable().getSchema();
    Function<String, Optional<Column>> keptColumns =
        name ->
            successor
                .findOldColumn(name)
                .filter(column -> oldSchema.findColumn(name).equals(Optional.of(column)));
    return condition.bind(keptColumns, Map.of()).isPresent();
  }

  /** If so, a restore shows each tenant the rows that it saw at that version. */
  private static boolean hasCondition(Snapshot snapshot, Table table, String condition) {
    return listPolicies(snapshot, table.getName().dataset(), table.getId()).stream()
        .anyMatch(policy -> policy.getValue().equals(condition));
  }

  private static LockstepException createRestoreRefusal(
      String policyName, TableName table, String problem) {
    return new LockstepException(
        ErrorCode.INVALID_REQUEST,
        "policy %s names a column of %s %s; drop the policy first"
            .formatted(policyName, table, problem));
  }

  /**
   * Gives the policies of {@code replaced}, which is not dropped yet, to its successor. Even
   * without any, that records the predecessor, whose versions a later policy governs.
   */
  void copyPolicies(BoundTable replaced, long successorId, TableSchema successorSchema) {
    recordPolicyRead(replaced);
    workspace.addDefinitionChange(
        new Change.CopyPolicies(replaced.toTarget(), successorId, successorSchema));
  }

  /** Makes the commit conflict with a change of the policies after its base version. */
  void recordPolicyRead(BoundTable table) {
    workspace
        .getReads()
        .recordDefinition(new Definition.TablePolicies(table.name().dataset(), table.id()));
  }

  List<Map.Entry<String, String>> listPolicies(String dataset, long tableId) {
    workspace.getReads().recordDefinition(new Definition.TablePolicies(dataset, tableId));
    return listPolicies(workspace.getSnapshot(), dataset, tableId);
  }

  private static List<Map.Entry<String, String>> listPolicies(
      Snapshot snapshot, String dataset, long tableId) {
    return Stream.of(tableId, Policies.ALL_TABLES)
        .distinct()
        .flatMap(id -> snapshot.getPolicies(dataset, id).conditionsByName().entrySet().stream())
        .toList();
  }

  /** A dataset without tables may get its policy first. */
  private boolean fitsScope(PolicyCondition condition, String dataset, @Nullable BoundTable table) {
    if (table != null) {
      return condition.appliesTo(table.schema());
    }
    Snapshot snapshot = workspace.getUnobservedSnapshot();
    List<Table> tables = snapshot.listTables(snapshot.findDataset(dataset).orElseThrow());
    return tables.isEmpty()
        || tables.stream().anyMatch(candidate -> condition.appliesTo(candidate.getSchema()));
  }

  /** Checks the right, and returns null for all tables of a dataset. */
  private @Nullable BoundTable resolveScope(PolicyScope scope) {
    workspace.getRights().checkPolicyChange();
    if (workspace.getSnapshot().findDataset(scope.dataset()).isEmpty()) {
      throw new LockstepException(
          ErrorCode.TABLE_NOT_FOUND, "dataset '%s' does not exist".formatted(scope.dataset()));
    }
    TableName name = scope.table();
    if (name == null) {
      return null;
    }
    workspace.checkNoArchive(name);
    return workspace.resolveTable(name);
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
