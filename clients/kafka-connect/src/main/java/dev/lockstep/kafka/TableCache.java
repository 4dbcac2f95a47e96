package dev.lockstep.kafka;

import dev.lockstep.client.LockstepHttpClient;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.connect.errors.RetriableException;

/** The table definitions with which a session encodes its records. */
final class TableCache {
  private final LockstepHttpClient client;
  private final Map<TableName, TargetTable> tables = new HashMap<>();

  /** The tables whose definitions were read after the newest records arrived. */
  private final Set<TableName> checkedNames = new HashSet<>();

  TableCache(LockstepHttpClient client) {
    this.client = client;
  }

  TargetTable getTable(TableName name) {
    return tables.computeIfAbsent(
        name,
        absentKey -> new TargetTable(name, client.describeTable(name.dataset(), name.table())));
  }

  void expireChecks() {
    checkedNames.clear();
  }

  /**
   * Call this before a record counts as invalid, because it may fit a newer definition.
   *
   * @throws RetriableException if one of {@code usedTables} has changed
   */
  void checkUnchanged(Collection<TargetTable> usedTables) {
    for (TargetTable table : usedTables) {
      if (checkedNames.add(table.getName())) {
        table.checkUnchanged(client);
      }
    }
  }
}
