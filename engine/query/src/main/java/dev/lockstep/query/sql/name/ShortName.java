package dev.lockstep.query.sql.name;

import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.query.sql.syntax.Ast;
import dev.lockstep.query.sql.template.Arguments;
import dev.lockstep.query.sql.template.Fragment;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Predicate;

/**
 * One use of the old name of a renamed table, which a column of that name would capture: {@code t}
 * alone, or {@code t.id} in a subquery. Only DuckDB's binder knows whether there is such a column.
 *
 * @param index distinguishes the uses of one statement
 * @param denotesTable whether it is rendered as the table's new {@code alias}
 */
public record ShortName(int index, String name, String alias, boolean denotesTable)
    implements Fragment.Part {
  /** Each name costs one binding of the statement. */
  private static final int MAX_COUNT = 256;

  @Override
  public String render(Arguments arguments, IntFunction<String> relations) {
    return Identifiers.quote(denotesTable ? alias : name);
  }

  /**
   * Returns {@code body} with the names that denote the table replaced. That table no longer has
   * its name, so a name that {@code isValid} as written denotes something else.
   */
  public static Fragment resolveNames(Fragment body, Predicate<Fragment> isValid) {
    if (listNames(body).size() > MAX_COUNT) {
      throw createAmbiguityError(listNames(body).getFirst().name);
    }
    Fragment resolved = body;
    if (listNames(body).stream().anyMatch(name -> !name.denotesTable) && !isValid.test(body)) {
      Fragment withRows = toggleNames(body, name -> !name.denotesTable);
      resolved = isValid.test(withRows) ? withRows : body;
    }
    for (ShortName name : listNames(resolved)) {
      if (name.denotesTable && isValid.test(toggleNames(resolved, name::equals))) {
        throw createAmbiguityError(name.name);
      }
    }
    return resolved;
  }

  static RuntimeException createAmbiguityError(String name) {
    return Ast.createError(
        "the name %s is ambiguous between a table and another table or column; give each table an alias"
            .formatted(name));
  }

  private static List<ShortName> listNames(Fragment body) {
    return body.parts().stream()
        .filter(ShortName.class::isInstance)
        .map(ShortName.class::cast)
        .toList();
  }

  private static Fragment toggleNames(Fragment body, Predicate<ShortName> isSelected) {
    return new Fragment(
        body.parts().stream()
            .map(
                part ->
                    part instanceof ShortName name && isSelected.test(name)
                        ? new ShortName(name.index, name.name, name.alias, !name.denotesTable)
                        : part)
            .toList());
  }
}
