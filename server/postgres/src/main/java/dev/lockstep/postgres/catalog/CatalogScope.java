package dev.lockstep.postgres.catalog;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import dev.lockstep.format.root.Definition.RelationSearch;
import dev.lockstep.format.root.NamePattern;
import dev.lockstep.postgres.catalog.CatalogJoin.Item;
import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.sql.lexer.Token;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SqlType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Proves that a catalog query depends only on relations with certain names, as the metadata queries
 * of JDBC do: each of its catalog rows is selected by name, or joined by OID to one that is. See
 * journal/postgres-catalog-conflicts.md.
 */
public final class CatalogScope {
  private static final int MAX_SQL_LENGTH = 8_192;

  /** The relations with a row for each object, and their columns that identify its table. */
  private static final Map<String, Set<String>> TABLE_COLUMNS =
      Map.of(
          "pg_class", Set.of("oid"),
          "pg_attribute", Set.of("attrelid"),
          "pg_index", Set.of("indrelid", "indexrelid"),
          "pg_constraint", Set.of("conrelid", "conindid"),
          "pg_namespace", Set.of());

  /** After a hash collision, an OID depends on the names of other objects. */
  private static final Set<String> OID_COLUMNS =
      Set.of(
          "oid",
          "relnamespace",
          "attrelid",
          "indrelid",
          "indexrelid",
          "conrelid",
          "conindid",
          "connamespace");

  /** The keywords and immutable functions that may precede a parenthesis. */
  private static final Set<String> CALLABLE_WORDS =
      Set.of(
          "select",
          "from",
          "where",
          "on",
          "and",
          "or",
          "not",
          "in",
          "over",
          "nullif",
          "coalesce",
          "row_number",
          "current_database");

  private static final Set<String> UNSUPPORTED_WORDS =
      Set.of("information_schema", "sample", "tablesample");

  private static final Set<List<String>> NAME_OPERATORS =
      Set.of(List.of("="), List.of("like"), List.of("~", "~"));

  private record ColumnReference(Item item, String column) {}

  private final CatalogJoin join;
  private final List<Expression> parameters;
  private final Set<Item> restrictedItems = new HashSet<>();
  private final List<RelationSearch> searches = new ArrayList<>();

  private CatalogScope(CatalogJoin join, List<Expression> parameters) {
    this.join = join;
    this.parameters = parameters;
  }

  /**
   * Returns searches that find every relation whose catalog rows can affect the result. It is empty
   * if that is not proven, or if the result may depend on the session or on a volatile function.
   */
  public static Optional<List<RelationSearch>> findSearches(
      CatalogQuery query, List<Expression> parameters) {
    if (query.sql().length() > MAX_SQL_LENGTH
        || query.sideEffectCount() > 0
        || !query.objectNames().stream().allMatch(CatalogScope::isSupportedObject)) {
      return Optional.empty();
    }
    List<Token> tokens = Lexer.tokenize(query.sql());
    int start = Iterables.indexOf(tokens, CatalogScope::namesObjectRelation);
    if (start < 1
        || !tokens.get(start - 1).matches("from")
        || !IntStream.range(1, tokens.size()).allMatch(index -> isSupportedToken(tokens, index))) {
      return Optional.empty();
    }
    long referenceCount = tokens.stream().filter(CatalogScope::namesObjectRelation).count();
    return CatalogJoin.parseClauses(tokens.subList(start, tokens.size()))
        .map(join -> new CatalogScope(join, parameters))
        .filter(scope -> scope.listObjectItems().size() == referenceCount)
        .filter(scope -> !scope.exposesOids(tokens))
        .flatMap(CatalogScope::restrictItems);
  }

  private static boolean isSupportedObject(String name) {
    return TABLE_COLUMNS.containsKey(name)
        || Definitions.isConstant(name)
        || name.matches(Definitions.MACRO_PREFIX + "(require|from)_regclass");
  }

  private static boolean namesObjectRelation(Token token) {
    return TABLE_COLUMNS.containsKey(getName(token));
  }

  private static String getName(Token token) {
    return token.isIdentifier() ? Ascii.toLowerCase(token.getUnquotedText()) : "";
  }

  private static boolean isSupportedToken(List<Token> tokens, int index) {
    Token token = tokens.get(index);
    Token previous = tokens.get(index - 1);
    if (token.matches("(") && previous.isIdentifier()) {
      return CALLABLE_WORDS.contains(previous.text()) || Definitions.isConstant(previous.text());
    }
    if (getName(token).equals("regclass")) {
      // No other relation can hide this name.
      return index > 1
          && previous.matches("::")
          && tokens.get(index - 2).text().equals("'pg_class'");
    }
    return !UNSUPPORTED_WORDS.contains(getName(token)) && !token.text().startsWith("#");
  }

  private List<Item> listObjectItems() {
    return join.items().stream()
        .filter(item -> TABLE_COLUMNS.containsKey(item.relation()))
        .toList();
  }

  /** Returns whether an OID can matter otherwise than by its equality with another one. */
  private boolean exposesOids(List<Token> tokens) {
    Set<Token> joinTokens = new HashSet<>();
    join.items().stream()
        .flatMap(item -> listConjuncts(item).stream())
        .filter(CatalogScope::isColumnEquality)
        .forEach(joinTokens::addAll);
    for (int index = 1; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      boolean isOid =
          OID_COLUMNS.contains(getName(token))
              && !joinTokens.contains(token)
              && !matchesAt(tokens, index - 4, "partition", "by");
      boolean isWholeRow =
          findItem(token).isPresent()
              && !matchesAt(tokens, index + 1, ".")
              && !Definitions.isDefined(tokens.get(index - 1).text())
              && Stream.of("as", ")", ".").noneMatch(tokens.get(index - 1)::matches);
      if (isOid
          || isWholeRow
          || (token.matches("*") && !matchesAt(tokens, index + 1, "from", "("))) {
        return true;
      }
    }
    return false;
  }

  private Optional<List<RelationSearch>> restrictItems() {
    propagateRestrictions();
    for (Item item : listObjectItems()) {
      Optional<NamePattern> name = findPattern(listConjuncts(item), item, "relname");
      if (name.isPresent() && restrictedItems.add(item)) {
        searches.add(new RelationSearch(findDatasetPattern(item), name.get()));
        propagateRestrictions();
      }
    }
    return restrictedItems.containsAll(listObjectItems())
        ? Optional.of(List.copyOf(searches))
        : Optional.empty();
  }

  private NamePattern findDatasetPattern(Item item) {
    return streamJoinedColumns(item, "relnamespace")
        .filter(
            other -> other.item().relation().equals("pg_namespace") && other.column().equals("oid"))
        .flatMap(other -> findPattern(listConjuncts(item), other.item(), "nspname").stream())
        .findFirst()
        .orElse(NamePattern.ANY);
  }

  private void propagateRestrictions() {
    boolean hasChanged = true;
    while (hasChanged) {
      hasChanged =
          restrictedItems.addAll(
              listObjectItems().stream().filter(this::joinsRestrictedItem).toList());
    }
  }

  private boolean joinsRestrictedItem(Item item) {
    if (item.relation().equals("pg_namespace")) {
      return streamJoinedColumns(item, "oid")
          .anyMatch(
              other ->
                  other.column().equals("relnamespace") && restrictedItems.contains(other.item()));
    }
    return listTableColumns(item).stream()
        .flatMap(column -> streamJoinedColumns(item, column))
        .anyMatch(
            other ->
                Definitions.isAlwaysEmpty(other.item().relation())
                    || (restrictedItems.contains(other.item())
                        && listTableColumns(other.item()).contains(other.column())));
  }

  private static Set<String> listTableColumns(Item item) {
    return TABLE_COLUMNS.getOrDefault(item.relation(), Set.of());
  }

  /** Returns the conditions without which a row of {@code item} does not affect the result. */
  private List<List<Token>> listConjuncts(Item item) {
    return item.isInner() ? join.conjuncts() : item.leftConjuncts();
  }

  private Stream<ColumnReference> streamJoinedColumns(Item item, String column) {
    return listConjuncts(item).stream()
        .filter(CatalogScope::isColumnEquality)
        .flatMap(
            conjunct ->
                Stream.of(0, 4)
                    .filter(start -> matchesAt(conjunct, 4 - start, item.alias(), ".", column))
                    .flatMap(
                        start ->
                            findItem(conjunct.get(start))
                                .map(
                                    other ->
                                        new ColumnReference(other, conjunct.get(start + 2).text()))
                                .stream()));
  }

  private static boolean isColumnEquality(List<Token> conjunct) {
    return conjunct.size() == 7
        && conjunct.get(1).matches(".")
        && conjunct.get(3).matches("=")
        && conjunct.get(5).matches(".");
  }

  private Optional<Item> findItem(Token alias) {
    return join.items().stream().filter(item -> item.alias().equals(getName(alias))).findFirst();
  }

  private Optional<NamePattern> findPattern(List<List<Token>> conjuncts, Item item, String column) {
    return conjuncts.stream()
        .filter(
            conjunct ->
                conjunct.size() > 4
                    && matchesAt(conjunct, 0, item.alias(), ".", column)
                    && NAME_OPERATORS.contains(
                        Lists.transform(conjunct.subList(3, conjunct.size() - 1), Token::text)))
        .flatMap(conjunct -> findText(conjunct.getLast()).stream())
        .map(NamePattern::new)
        .findFirst();
  }

  private Optional<String> findText(Token token) {
    if (token.kind() == Token.Kind.STRING) {
      return Optional.of(token.getUnquotedText());
    }
    Integer number =
        token.kind() == Token.Kind.PARAMETER ? Ints.tryParse(token.text().substring(1)) : null;
    return number == null || number < 1 || number > parameters.size()
        ? Optional.empty()
        : Optional.of(parameters.get(number - 1))
            .filter(value -> value.getType().kind() == SqlType.Kind.UNKNOWN)
            .flatMap(Expression::findConstant);
  }

  private static boolean matchesAt(List<Token> tokens, int start, String... expected) {
    return start >= 0
        && start + expected.length <= tokens.size()
        && IntStream.range(0, expected.length)
            .allMatch(index -> tokens.get(start + index).matches(expected[index]));
  }
}
