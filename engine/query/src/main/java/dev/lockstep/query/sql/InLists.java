package dev.lockstep.query.sql;

import dev.lockstep.sql.lexer.Token;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Function;

/**
 * Pads each {@code IN} list of literals to a power of four by repeating its last element. A
 * dashboard's filter has any length, and each length would otherwise be parsed and planned.
 */
final class InLists {
  private static final int LENGTH_FACTOR = 4;
  private static final int MAX_PADDED_LENGTH = 1024;

  private final List<Literal> literals;
  private final IdentityHashMap<Literal, Integer> copyCounts = new IdentityHashMap<>(2);

  /** The index of one element of each padded list, among the literals of the padded statement. */
  private final List<Integer> paddedIndexes = new ArrayList<>();

  private InLists(List<Literal> literals) {
    this.literals = literals;
  }

  static InLists padNone(List<Literal> literals) {
    return new InLists(literals);
  }

  /** Guesses the lists from {@code tokens}; {@link #fitsTemplate} verifies the guess. */
  static InLists padAll(List<Token> tokens, List<Literal> literals) {
    InLists lists = new InLists(literals);
    int literalIndex = 0;
    int addedCount = 0;
    int length = 0;
    int lastElementIndex = 0;
    for (int i = 0; i + 1 < tokens.size() && literalIndex < literals.size(); i++) {
      Literal literal = literals.get(literalIndex);
      if (literal.token().offset() != tokens.get(i).offset()) {
        continue;
      }
      if (i >= 2 && tokens.get(i - 1).matches("(") && tokens.get(i - 2).matches("IN")) {
        length = 1;
      } else if (length > 0 && lastElementIndex == i - 2 && tokens.get(i - 1).matches(",")) {
        length++;
      } else {
        length = 0;
      }
      lastElementIndex = i;
      int paddingCount = tokens.get(i + 1).matches(")") ? computePaddingCount(length) : 0;
      if (paddingCount > 0) {
        lists.copyCounts.put(literal, 1 + paddingCount);
        lists.paddedIndexes.add(literalIndex + addedCount);
        addedCount += paddingCount;
      }
      literalIndex++;
    }
    return lists;
  }

  private static int computePaddingCount(int length) {
    if (length == 0 || length > MAX_PADDED_LENGTH) {
      return 0;
    }
    int paddedLength = 1;
    while (paddedLength < length) {
      paddedLength *= LENGTH_FACTOR;
    }
    return paddedLength - length;
  }

  /** Returns the text that replaces {@code literal}: that of {@code toText}, once for each copy. */
  String renderCopies(Literal literal, Function<Literal, String> toText) {
    String text = toText.apply(literal);
    Integer copyCount = copyCounts.get(literal);
    return copyCount == null
        ? text
        : text + ("," + literal.token().separator() + text).repeat(copyCount - 1);
  }

  /** Returns the literals of the padded statement. */
  List<String> listLiteralTexts() {
    List<String> texts = new ArrayList<>(literals.size());
    for (Literal literal : literals) {
      texts.addAll(
          Collections.nCopies(copyCounts.getOrDefault(literal, 1), literal.token().text()));
    }
    return texts;
  }

  /**
   * Returns false if a padded list is part of a column name or a PIVOT, where copies would show.
   */
  boolean fitsTemplate(Template padded) {
    return paddedIndexes.stream()
        .allMatch(index -> padded.slots().canBeSlot(new Variable(Variable.Source.LITERAL, index)));
  }
}
