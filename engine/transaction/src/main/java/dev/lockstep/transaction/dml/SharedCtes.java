package dev.lockstep.transaction.dml;

import com.google.common.collect.Sets;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.sql.lexer.Token;
import dev.lockstep.transaction.sql.SqlFragment;
import dev.lockstep.transaction.sql.WithClause;
import dev.lockstep.transaction.workspace.TableSession;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * MERGE and ON CONFLICT run one query for their source and one for their clauses. A CTE that both
 * read is stored first, because a second evaluation may give other rows.
 */
final class SharedCtes {
  private SharedCtes() {}

  /** Returns {@code with}, in which each shared CTE reads a temporary table of {@code session}. */
  static @Nullable WithClause storeShared(
      TableSession session,
      @Nullable WithClause with,
      List<SqlFragment> source,
      List<SqlFragment> clauses) {
    if (with == null) {
      return null;
    }
    List<SqlFragment> subqueries = clauses.stream().filter(SqlFragment::mayHaveSubquery).toList();
    Set<String> shared = Sets.intersection(findNames(with, source), findNames(with, subqueries));
    List<WithClause.Cte> ctes = new ArrayList<>();
    for (WithClause.Cte cte : with.ctes()) {
      ctes.add(cte);
      if (shared.contains(Identifiers.normalize(cte.name()))) {
        String name = Identifiers.quote(cte.name());
        String copy =
            session.exposeCopy(
                session.bindSelect(
                    new WithClause(with.isRecursive(), ctes) + " SELECT * FROM " + name));
        SqlFragment definition = SqlFragment.parse("%s AS (FROM %s)".formatted(name, copy));
        ctes.set(ctes.size() - 1, new WithClause.Cte(cte.name(), definition));
      }
    }
    return new WithClause(with.isRecursive(), ctes);
  }

  /** Returns {@code with} without the CTEs that {@code fragment} cannot read. */
  static @Nullable WithClause retainReadCtes(@Nullable WithClause with, SqlFragment fragment) {
    if (with == null) {
      return null;
    }
    Set<String> names = findNames(with, List.of(fragment));
    List<WithClause.Cte> ctes =
        with.ctes().stream()
            .filter(cte -> names.contains(Identifiers.normalize(cte.name())))
            .toList();
    return ctes.isEmpty() ? null : new WithClause(with.isRecursive(), ctes);
  }

  /** Returns a superset of the names of the CTEs that {@code fragments} read, also indirectly. */
  private static Set<String> findNames(WithClause with, List<SqlFragment> fragments) {
    Set<String> names = new HashSet<>();
    fragments.forEach(fragment -> addUnqualifiedNames(fragment.tokens(), names));
    for (WithClause.Cte cte : with.ctes().reversed()) {
      if (names.contains(Identifiers.normalize(cte.name()))) {
        addUnqualifiedNames(cte.definition().tokens(), names);
      }
    }
    return names;
  }

  private static void addUnqualifiedNames(List<Token> tokens, Set<String> names) {
    for (int i = 0; i < tokens.size(); i++) {
      if (tokens.get(i).isIdentifier()
          && (i == 0 || !tokens.get(i - 1).matches("."))
          && (i + 1 == tokens.size() || !tokens.get(i + 1).matches("."))) {
        names.add(Identifiers.normalize(tokens.get(i).getUnquotedText()));
      }
    }
  }
}
