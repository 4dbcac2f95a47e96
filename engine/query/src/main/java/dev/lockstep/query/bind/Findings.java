package dev.lockstep.query.bind;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.query.sql.template.Arguments;
import dev.lockstep.query.sql.template.Fragment;
import dev.lockstep.query.sql.template.Template;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;

/** What binding one statement finds, in its views too, and the limits on their expansion. */
final class Findings {
  static final int MAX_VIEW_DEPTH = 32;
  static final int MAX_RELATION_COUNT = 2_000;

  /** The characters that views and repeated parameters may add to a statement. */
  private static final long MAX_EXPANSION_LENGTH = 16 << 20;

  final List<BoundScan> scans = new ArrayList<>();
  final Set<TableName> names = new LinkedHashSet<>();

  /** The relations that each scan stands for: itself, and those inside a view. */
  final IdentityHashMap<BoundStatement.Renderer, Integer> relationCounts = new IdentityHashMap<>();

  boolean deterministic = true;
  int relationCount;

  private final Deque<TableName> openViews;
  private final LongConsumer expansionListener;
  private boolean hasVolatileValue;
  private boolean hasRandomValue;
  private boolean mayReadUnwrittenNames;
  private boolean readsNow;
  private boolean hasRandomFilter;
  private boolean hasSortedWindow;
  private boolean hasRangeJoin;
  private boolean usesVariant;
  private long expansionLength;

  /** {@code expansionListener} receives the total of added characters whenever it grows. */
  Findings(LongConsumer expansionListener) {
    this(new ArrayDeque<>(), expansionListener);
  }

  private Findings(Deque<TableName> openViews, LongConsumer expansionListener) {
    this.openViews = openViews;
    this.expansionListener = expansionListener;
  }

  /** Returns empty findings inside the same views, for a binding that is not executed. */
  Findings createProbe() {
    return new Findings(openViews, expansionListener);
  }

  void addTemplate(Template template, Arguments arguments) {
    deterministic &= template.deterministic();
    hasVolatileValue |= template.hasVolatileValue();
    hasRandomValue |= template.hasRandomValue();
    mayReadUnwrittenNames |= template.mayReadUnwrittenNames();
    readsNow |= template.readsNow();
    hasRandomFilter |= template.hasRandomFilter();
    hasSortedWindow |= template.hasSortedWindow();
    hasRangeJoin |= template.hasRangeJoin();
    usesVariant |= template.usesVariant();
    reserveExpansion(template.body().countRepeatedCharacters(arguments));
  }

  void enterView(TableName name, String sql) {
    if (openViews.contains(name) || openViews.size() == MAX_VIEW_DEPTH) {
      throw new LockstepException(
          ErrorCode.INVALID_SQL,
          "view %s refers to itself, or is nested more than %d deep"
              .formatted(name, MAX_VIEW_DEPTH));
    }
    reserveExpansion(sql.length());
    openViews.push(name);
  }

  void exitView() {
    openViews.pop();
  }

  boolean isInView() {
    return !openViews.isEmpty();
  }

  void countRelations(int count) {
    relationCount += count;
    if (relationCount > MAX_RELATION_COUNT) {
      throw new LockstepException(
          ErrorCode.LIMIT_EXCEEDED,
          "the statement and its views name more than %d tables".formatted(MAX_RELATION_COUNT));
    }
  }

  /** A rewrite may repeat a subquery, which nested views would multiply at each level. */
  void reserveRepeatedRelations(
      Fragment body, Arguments arguments, List<BoundStatement.Renderer> relations) {
    Set<Integer> seenIndexes = new HashSet<>();
    var _ =
        body.render(
            arguments,
            index -> {
              if (!seenIndexes.add(index)) {
                BoundStatement.Renderer relation = relations.get(index);
                countRelations(relationCounts.getOrDefault(relation, 1));
                reserveExpansion(relation.render(BoundScan::renderEmpty).length());
              }
              return "";
            });
  }

  private void reserveExpansion(long length) {
    expansionLength += length;
    if (expansionLength > MAX_EXPANSION_LENGTH) {
      throw new LockstepException(
          ErrorCode.LIMIT_EXCEEDED,
          "views and repeated parameters add more than MAX_EXPANSION_LENGTH=%d characters to the statement; name each once, in a CTE"
              .formatted(MAX_EXPANSION_LENGTH));
    }
    expansionListener.accept(expansionLength);
  }

  BoundStatement toStatement(BoundStatement.Renderer renderer) {
    return new BoundStatement(
        renderer,
        scans,
        names,
        deterministic,
        hasVolatileValue,
        hasRandomValue,
        mayReadUnwrittenNames,
        readsNow,
        hasRandomFilter,
        hasSortedWindow,
        hasRangeJoin,
        usesVariant);
  }
}
