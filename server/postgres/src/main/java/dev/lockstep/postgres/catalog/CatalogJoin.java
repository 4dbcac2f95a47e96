package dev.lockstep.postgres.catalog;

import dev.lockstep.sql.lexer.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * FROM and WHERE clauses that have only inner and left joins of system relations with aliases.
 *
 * @param conjuncts those of WHERE and of the inner joins
 */
record CatalogJoin(List<Item> items, List<List<Token>> conjuncts) {
  /** After these, an AND outside parentheses may not separate conjuncts of the condition. */
  private static final List<String> AMBIGUOUS_KEYWORDS =
      List.of(
          "or", "case", "between", "select", "from", "values", "table", "group", "having",
          "qualify", "window", "limit", "offset", "fetch", "lambda", "->");

  private static final List<String> OTHER_JOIN_KEYWORDS =
      List.of("right", "full", "left", "cross", "natural", "anti", "semi", "asof", "positional");

  /**
   * One relation of the FROM clause.
   *
   * @param leftConjuncts the condition of its left join; empty for an inner join
   */
  record Item(String relation, String alias, List<List<Token>> leftConjuncts) {
    boolean isInner() {
      return leftConjuncts.isEmpty();
    }
  }

  /** Parses the {@code tokens} after FROM, up to the end of their SELECT. */
  static Optional<CatalogJoin> parseClauses(List<Token> tokens) {
    return new Parser(tokens).parseClauses();
  }

  private static final class Parser {
    private final List<Token> tokens;
    private final List<Item> items = new ArrayList<>();
    private final List<List<Token>> conjuncts = new ArrayList<>();
    private int index;
    private boolean isSupported = true;

    Parser(List<Token> tokens) {
      this.tokens = tokens;
    }

    Optional<CatalogJoin> parseClauses() {
      do {
        items.add(new Item(parseRelation(), parseAlias(), List.of()));
        while (isSupported && Stream.of("join", "inner", "left").anyMatch(this::isAt)) {
          parseJoin();
        }
      } while (accept(","));
      expect("where");
      conjuncts.addAll(parseConjuncts());
      return isSupported ? Optional.of(new CatalogJoin(items, conjuncts)) : Optional.empty();
    }

    private void parseJoin() {
      boolean isLeft = accept("left");
      var _ = accept(isLeft ? "outer" : "inner");
      expect("join");
      String relation = parseRelation();
      String alias = parseAlias();
      expect("on");
      expect("(");
      List<List<Token>> condition = parseConjuncts();
      expect(")");
      items.add(new Item(relation, alias, isLeft ? condition : List.of()));
      if (!isLeft) {
        conjuncts.addAll(condition);
      }
    }

    private String parseRelation() {
      String name = parseWord();
      isSupported &= Definitions.isDefined(name);
      return name;
    }

    private String parseAlias() {
      var _ = accept("as");
      String alias = parseWord();
      isSupported &=
          !OTHER_JOIN_KEYWORDS.contains(alias)
              && items.stream().noneMatch(item -> item.alias().equals(alias));
      return alias;
    }

    private String parseWord() {
      isSupported &= index < tokens.size() && tokens.get(index).kind() == Token.Kind.WORD;
      return isSupported ? tokens.get(index++).text() : "";
    }

    private List<List<Token>> parseConjuncts() {
      List<List<Token>> parsed = new ArrayList<>();
      int start = index;
      for (int depth = 0;
          index < tokens.size() && (depth > 0 || !(isAt(")") || isAt("order")));
          index++) {
        if (depth == 0) {
          isSupported &= AMBIGUOUS_KEYWORDS.stream().noneMatch(this::isAt);
          if (isAt("and")) {
            parsed.add(tokens.subList(start, index));
            start = index + 1;
          }
        }
        depth += tokens.get(index).getNestingChange();
      }
      parsed.add(tokens.subList(start, index));
      return parsed;
    }

    private boolean isAt(String text) {
      return index < tokens.size() && tokens.get(index).matches(text);
    }

    private boolean accept(String text) {
      boolean isPresent = isAt(text);
      index += isPresent ? 1 : 0;
      return isPresent;
    }

    private void expect(String text) {
      isSupported &= accept(text);
    }
  }
}
