package dev.lockstep.transaction.ddl;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.root.Relation;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.TableName;

/** Bounds the text of views, which a node holds in memory whenever it lists their dataset. */
final class ViewLimits {
  private static final int MAX_VIEW_LENGTH = 1 << 20;
  private static final int MAX_TOTAL_LENGTH = 8 << 20;

  /** A shorter view is created without a listing of its dataset. */
  private static final int MIN_COUNTED_LENGTH = 16 << 10;

  private ViewLimits() {}

  /** Throws {@code LIMIT_EXCEEDED} unless the view {@code name} may have the text {@code sql}. */
  static void checkLength(Snapshot snapshot, TableName name, String sql) {
    if (sql.length() > MAX_VIEW_LENGTH) {
      throw new LockstepException(
          ErrorCode.LIMIT_EXCEEDED,
          "view %s has %d characters, above the limit of %d; store long lists in tables"
              .formatted(name, sql.length(), MAX_VIEW_LENGTH));
    }
    if (sql.length() < MIN_COUNTED_LENGTH) {
      return;
    }
    long totalLength = sql.length();
    for (Relation relation :
        snapshot.listRelations(snapshot.findDataset(name.dataset()).orElseThrow())) {
      if (relation instanceof Relation.View view
          && !name.equals(new TableName(name.dataset(), view.name()))) {
        totalLength += view.sql().length() + view.postgresTemplate().length();
      }
    }
    if (totalLength > MAX_TOTAL_LENGTH) {
      throw new LockstepException(
          ErrorCode.LIMIT_EXCEEDED,
          "with view %s, the views of its dataset have %d characters, above the limit of %d"
              .formatted(name, totalLength, MAX_TOTAL_LENGTH));
    }
  }
}
