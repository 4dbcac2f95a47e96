package dev.lockstep.maintenance.compaction;

import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.staging.Stager;
import java.util.List;

/** Writes the groups of a view, as partial aggregates or for its archive. */
public final class GroupFiles {
  private static final int ROW_GROUP_ROW_COUNT = 61_440;

  private GroupFiles() {}

  public static DataFile stageGroups(Stager stager, TableSchema schema, Batch groups) {
    return stageGroups(stager, schema, encodeGroups(schema, groups, groups.rowCount()));
  }

  static BatchEncoder encodeGroups(TableSchema schema, Batch groups, int expectedGroupCount) {
    BatchEncoder batches = new BatchEncoder(schema.columns(), expectedGroupCount);
    if (groups.rowCount() > 0) {
      batches.addBatch(groups);
    }
    return batches;
  }

  static DataFile stageGroups(Stager stager, TableSchema schema, BatchEncoder batches) {
    List<int[]> ranges = batches.sortRows(List.of(), /* rangeCount= */ 1, schema.getSortColumns());
    // In a pack, the groups of erased rows would be stored for as long as any other file in it.
    return stager
        .withoutPacking()
        .stageFile(
            schema,
            batches.getRowCount(),
            encoder ->
                ranges.forEach(range -> batches.writeRows(range, ROW_GROUP_ROW_COUNT, encoder)));
  }
}
