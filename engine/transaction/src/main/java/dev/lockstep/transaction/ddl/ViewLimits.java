package dev.lockstep.transaction.ddl;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.root.Relation;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.ViewSignature;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the texts and signatures of views, which a node holds in memory whenever it lists their
 * dataset.
 */
final class ViewLimits {
  private static final int MAX_VIEW_LENGTH = 1 << 20;
  private static final int MAX_TOTAL_LENGTH = 8 << 20;

  /** In serialized bytes. A star over 2,000 columns with names of 20 characters takes 64 KiB. */
  private static final int MAX_TOTAL_SIGNATURE_SIZE = 16 << 20;

  /** A view with a shorter text and signature is created without a listing of its dataset. */
  private static final int MIN_COUNTED_LENGTH = 16 << 10;

  private ViewLimits() {}

  /** Throws {@code LIMIT_EXCEEDED} unless the view {@code name} may have the text {@code sql}. */
  static void checkLength(TableName name, String sql) {
    if (sql.length() > MAX_VIEW_LENGTH) {
      throw new LockstepException(
          ErrorCode.LIMIT_EXCEEDED,
          "view %s has %d characters, above the limit of %d; store long lists in tables"
              .formatted(name, sql.length(), MAX_VIEW_LENGTH));
    }
  }

  /** Throws {@code LIMIT_EXCEEDED} unless the dataset has room for the view {@code name}. */
  static void checkTotalLength(
      Snapshot snapshot, TableName name, String sql, ViewSignature signature) {
    long totalLength = sql.length();
    long totalSignatureSize = computeLength(signature);
    boolean hasLongText = totalLength >= MIN_COUNTED_LENGTH;
    boolean hasLongSignature = totalSignatureSize >= MIN_COUNTED_LENGTH;
    if (!hasLongText && !hasLongSignature) {
      return;
    }
    for (Relation relation :
        snapshot.listRelations(snapshot.findDataset(name.dataset()).orElseThrow())) {
      if (relation instanceof Relation.View view
          && !name.equals(new TableName(name.dataset(), view.name()))) {
        totalLength += view.sql().length() + view.postgresTemplate().length();
        totalSignatureSize += computeLength(view.signature());
      }
    }
    if (hasLongText && totalLength > MAX_TOTAL_LENGTH) {
      throw new LockstepException(
          ErrorCode.LIMIT_EXCEEDED,
          "with view %s, the views of its dataset have %d characters, above the limit of %d"
              .formatted(name, totalLength, MAX_TOTAL_LENGTH));
    }
    if (hasLongSignature && totalSignatureSize > MAX_TOTAL_SIGNATURE_SIZE) {
      throw new LockstepException(
          ErrorCode.LIMIT_EXCEEDED,
          "with view %s, the names and types of the columns that the views of its dataset read take %d bytes, above the limit of %d; select fewer columns, or use another dataset"
              .formatted(name, totalSignatureSize, MAX_TOTAL_SIGNATURE_SIZE));
    }
  }

  private static long computeLength(@Nullable ViewSignature signature) {
    return signature == null ? 0 : signature.toProto().getSerializedSize();
  }
}
