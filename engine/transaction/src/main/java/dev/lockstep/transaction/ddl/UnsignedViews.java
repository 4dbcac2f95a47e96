package dev.lockstep.transaction.ddl;

import com.google.common.base.Suppliers;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimap;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.root.Relation;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.ViewSignature;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.QueryContext;
import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.sql.lexer.Token;
import dev.lockstep.transaction.workspace.Workspace;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Gives the views of releases up to 0.3.0 their signatures, just before DDL first changes something
 * that they read. Until then, their sources have the columns that they had at the upgrade.
 */
final class UnsignedViews {
  private final Workspace workspace;

  /**
   * No commit creates a view without a signature, so the search needs no repetition and counts as
   * no read.
   */
  private final Supplier<Multimap<TableName, TableName>> viewsBySource =
      Suppliers.memoize(this::searchViews);

  UnsignedViews(Workspace workspace) {
    this.workspace = workspace;
  }

  /** Call it before the table or view {@code source} loses its name or gets other columns. */
  void signDependents(TableName source) {
    Deque<TableName> pending = new ArrayDeque<>(viewsBySource.get().get(source));
    if (pending.isEmpty()) {
      return;
    }
    QueryContext context = createBindingContext(workspace);
    Set<TableName> visited = new HashSet<>();
    while (!pending.isEmpty()) {
      TableName name = pending.pop();
      if (!visited.add(name)) {
        continue;
      }
      pending.addAll(viewsBySource.get().get(name));
      if (context.snapshot().findRelation(name).orElse(null) instanceof Relation.View view
          && view.signature() == null) {
        ViewSignature signature =
            workspace
                .getEngine()
                .createViewSignature(context, name, view.sql(), mayBeTranslated(view));
        workspace.addDefinitionChange(new Change.SignView(name, signature));
      }
    }
  }

  /** Nothing records the port of such a view, but a translation quotes the names of columns. */
  private static boolean mayBeTranslated(Relation.View view) {
    return Lexer.tokenize(view.sql()).stream()
        .anyMatch(token -> token.kind() == Token.Kind.QUOTED_IDENTIFIER);
  }

  /** Returns a context for binding views that the writer need not have the right to read. */
  static QueryContext createBindingContext(Workspace workspace) {
    return QueryContext.builder(workspace.getUnobservedSnapshot(), AccessPolicy.ALLOW_ALL)
        .setCancellation(workspace.getCancellation())
        .build();
  }

  private Multimap<TableName, TableName> searchViews() {
    Map<TableName, Relation.View> all = workspace.getUnobservedSnapshot().searchViews(List.of());
    Multimap<TableName, TableName> views = LinkedHashMultimap.create();
    if (all.values().stream().anyMatch(view -> view.signature() == null)) {
      all.forEach((name, view) -> addSources(views, name, Lexer.tokenize(view.sql())));
    }
    return views;
  }

  /** Takes each word and string of the view for the name of a source. */
  private static void addSources(
      Multimap<TableName, TableName> views, TableName view, List<Token> tokens) {
    for (int index = 0; index < tokens.size(); index++) {
      boolean isQualified = index >= 2 && tokens.get(index - 1).matches(".");
      String dataset = isQualified ? tokens.get(index - 2).getUnquotedText() : view.dataset();
      String name = tokens.get(index).getUnquotedText();
      if (!dataset.isEmpty() && !name.isEmpty()) {
        views.put(new TableName(dataset, name), view);
      }
    }
  }
}
