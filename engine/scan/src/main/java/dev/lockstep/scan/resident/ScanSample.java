package dev.lockstep.scan.resident;

import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.scan.ScanRequest;
import dev.lockstep.scan.service.LookupColumns;
import java.util.BitSet;

/**
 * What one scan asked for.
 *
 * @param lookupColumnId a column that it compared with constants, or 0
 * @param timeColumnId a column of times for which it had a lower limit, or 0
 * @param minTime that limit
 */
record ScanSample(BitSet columnIds, int lookupColumnId, int timeColumnId, long minTime) {
  static ScanSample of(ScanRequest request, TableSchema schema) {
    BitSet columnIds = new BitSet();
    request.filter().visitColumnIds(columnIds::set);
    int timeColumnId = 0;
    long minTime = ResidentRows.NO_FLOOR;
    for (int id = columnIds.nextSetBit(0); id >= 0; id = columnIds.nextSetBit(id + 1)) {
      if (timeColumnId == 0 && schema.findColumn(id).filter(RecentTime::isTimeColumn).isPresent()) {
        minTime = TimeRange.of(request.filter(), id).min();
        timeColumnId = minTime == ResidentRows.NO_FLOOR ? 0 : id;
      }
    }
    request.columns().forEach(column -> columnIds.set(column.id()));
    return new ScanSample(
        columnIds, LookupColumns.findLookup(request.filter()).orElse(0), timeColumnId, minTime);
  }

  /** Returns the sample of a scan that reads only the uncompacted commits, as a view does. */
  ScanSample withoutHistory() {
    return new ScanSample(columnIds, lookupColumnId, timeColumnId, Long.MAX_VALUE);
  }

  /** Returns the highest floor on {@code columnId} that covers the scan. */
  long getRequiredFloor(int columnId) {
    return columnId == timeColumnId ? minTime : ResidentRows.NO_FLOOR;
  }
}
