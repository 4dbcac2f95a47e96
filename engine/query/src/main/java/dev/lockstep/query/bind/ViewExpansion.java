package dev.lockstep.query.bind;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.schema.TableName;
import java.util.Collection;

/** Limits what views, repeated parameters and rewrites add to one statement. */
final class ViewExpansion {
  private static final int MAX_VIEW_DEPTH = 32;
  private static final int MAX_RELATION_COUNT = 2_000;
  private static final long MAX_EXPANSION_LENGTH = 16 << 20;

  private int relationCount;
  private long length;

  /** Refuses to expand {@code view} inside {@code openViews} if that might never end. */
  static void checkNesting(Collection<TableName> openViews, TableName view) {
    if (openViews.contains(view) || openViews.size() >= MAX_VIEW_DEPTH) {
      throw new LockstepException(
          ErrorCode.INVALID_SQL,
          "view %s refers to itself, or is nested more than %d deep"
              .formatted(view, MAX_VIEW_DEPTH));
    }
  }

  ViewExpansion copy() {
    ViewExpansion copy = new ViewExpansion();
    copy.relationCount = relationCount;
    copy.length = length;
    return copy;
  }

  int getRelationCount() {
    return relationCount;
  }

  long getLength() {
    return length;
  }

  void addRelations(int count) {
    relationCount += count;
    if (relationCount > MAX_RELATION_COUNT) {
      throw new LockstepException(
          ErrorCode.LIMIT_EXCEEDED,
          "the statement and its views name more than %d tables".formatted(MAX_RELATION_COUNT));
    }
  }

  void addCharacters(long count) {
    length += count;
    if (length > MAX_EXPANSION_LENGTH) {
      throw new LockstepException(
          ErrorCode.LIMIT_EXCEEDED,
          "views and repeated parameters add more than MAX_EXPANSION_LENGTH=%d characters to the statement; name each once, in a CTE"
              .formatted(MAX_EXPANSION_LENGTH));
    }
  }
}
