package dev.lockstep.query.sql.template;

import com.google.common.collect.Iterables;
import dev.lockstep.query.sql.syntax.Literal;
import dev.lockstep.sql.lexer.Token;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Shortens each {@code IN} list of literals to one element per type, which stands for all elements
 * of that type. A dashboard's filter has any length, and each would otherwise be parsed and
 * planned.
 */
final class InLists {
  private final List<Token> tokens;
  private final List<Literal> literals;

  /** The elements for which a literal stands, by its index, if there are several. */
  private final Map<Integer, List<String>> elementsByIndex = new HashMap<>();

  private InLists(List<Token> tokens, List<Literal> literals) {
    this.tokens = tokens;
    this.literals = literals;
  }

  static InLists shortenNone(List<Token> tokens, List<Literal> literals) {
    return new InLists(tokens, literals);
  }

  /** Guesses the lists from {@code tokens}; {@link #fitsTemplate} verifies the guess. */
  static InLists shortenAll(List<Token> tokens, List<Literal> literals) {
    InLists lists = new InLists(new ArrayList<>(tokens.size()), new ArrayList<>());
    int literalIndex = 0;
    for (int i = 0; i < tokens.size(); i++) {
      int length =
          i >= 2 && tokens.get(i - 1).matches("(") && tokens.get(i - 2).matches("IN")
              ? measureList(
                  tokens.subList(i, tokens.size()), literals.subList(literalIndex, literals.size()))
              : 0;
      if (length > 1) {
        lists.addList(literals.subList(literalIndex, literalIndex + length), tokens.get(i + 1));
        literalIndex += length;
        i += 2 * (length - 1);
      } else {
        lists.tokens.add(tokens.get(i));
        if (literalIndex < literals.size()
            && literals.get(literalIndex).token().offset() == tokens.get(i).offset()) {
          lists.literals.add(literals.get(literalIndex++));
        }
      }
    }
    return lists;
  }

  /** Returns the number of literals before the closing parenthesis, or 0 if there is more. */
  private static int measureList(List<Token> tokens, List<Literal> literals) {
    for (int i = 0;
        i < literals.size()
            && 2 * i + 1 < tokens.size()
            && literals.get(i).token().offset() == tokens.get(2 * i).offset();
        i++) {
      if (!tokens.get(2 * i + 1).matches(",")) {
        return tokens.get(2 * i + 1).matches(")") ? i + 1 : 0;
      }
    }
    return 0;
  }

  private void addList(List<Literal> elements, Token comma) {
    Map<String, Integer> indexesByType = new HashMap<>();
    for (Literal element : elements) {
      Integer index = indexesByType.putIfAbsent(element.getTypeKey(), literals.size());
      if (index != null) {
        elementsByIndex
            .computeIfAbsent(
                index, _ -> new ArrayList<>(List.of(literals.get(index).token().text())))
            .add(element.token().text());
      } else {
        if (indexesByType.size() > 1) {
          tokens.add(comma);
        }
        tokens.add(element.token());
        literals.add(element);
      }
    }
  }

  /** Returns the tokens of the shortened statement. */
  List<Token> getTokens() {
    return tokens;
  }

  List<Literal> getLiterals() {
    return literals;
  }

  Map<Integer, List<String>> getElementsByIndex() {
    return elementsByIndex;
  }

  /** Returns false if a shortened list is part of a column name or a PIVOT. */
  boolean fitsTemplate(Template shortened) {
    return Iterables.all(
        elementsByIndex.keySet(),
        index -> shortened.slots().canBeSlot(new Variable(Variable.Source.LITERAL, index)));
  }
}
