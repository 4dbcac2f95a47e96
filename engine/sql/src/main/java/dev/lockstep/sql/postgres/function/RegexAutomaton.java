package dev.lockstep.sql.postgres.function;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import dev.lockstep.sql.postgres.DialectException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.IntStream;

/**
 * Searches for a text in which RE2's match of a pattern ends elsewhere than PostgreSQL's. RE2 takes
 * the first match in the order of preference, and PostgreSQL the longest or the shortest. The
 * search runs both rules on one nondeterministic automaton.
 */
final class RegexAutomaton {
  private static final int MAX_STEP_COUNT = 5_000_000;
  private static final int MAX_STATE_COUNT = 20_000;
  private static final int MAX_DEPTH = 100;
  private static final int ACCEPTING_STATE = 0;
  private static final Pattern BOUNDS = Pattern.compile("\\{(\\d{1,4})(,?)(\\d{0,4})}\\??");
  private static final Pattern BRACKET_SYNTAX = Pattern.compile("(?s)\\\\(.)|([\\[&])");
  private static final Pattern CODE_POINT = Pattern.compile("\\\\x\\{(\\p{XDigit}{4})}");

  /** An upper and a lower case letter, another letter, a digit, a space and a symbol. */
  private static final String NON_ASCII_SAMPLES = "\u00c9\u00e9\u4e2d\u0660\u2003\u20ac";

  private enum Kind {
    /** Consumes one of its characters. */
    ATOM,
    /** Continues with each successor, in the order of preference. */
    BRANCH,
    TEXT_END,
    ACCEPTING
  }

  /** {@code characters} has indexes of the alphabet. */
  private record State(Kind kind, BitSet characters, List<Integer> successors) {}

  /**
   * The states after some text.
   *
   * @param preferred those that RE2 prefers to its last match, in its order
   * @param reachable all of them; for the shortest match, none once it has ended
   */
  private record Position(List<Integer> preferred, Set<Integer> reachable) {}

  private final Regex regex;
  private final List<String> alphabet;
  private final Map<String, BitSet> charactersByAtom = new HashMap<>();
  private final List<State> states = new ArrayList<>();
  private int tokenIndex;
  private int stepCount;

  private RegexAutomaton(Regex regex) {
    this.regex = regex;
    StringBuilder samples = new StringBuilder(NON_ASCII_SAMPLES);
    IntStream.range(0, 128).forEach(samples::appendCodePoint);
    // The long tokens are classes, for which the samples suffice.
    for (String token : regex.tokens()) {
      if (token.length() < 100) {
        samples.append(CharMatcher.ascii().removeFrom(token));
        CODE_POINT
            .matcher(token)
            .results()
            .forEach(
                match ->
                    samples.appendCodePoint(Integer.parseInt(requireNonNull(match.group(1)), 16)));
      }
    }
    alphabet = samples.codePoints().distinct().mapToObj(Character::toString).toList();
    addState(Kind.ACCEPTING, new BitSet(), List.of());
  }

  /** Returns whether the first match of {@code regex} can differ from the longest or shortest. */
  static boolean hasOtherFirstMatch(Regex regex, boolean prefersShortest) {
    if (isAtomSequence(regex.tokens())) {
      return false;
    }
    RegexAutomaton automaton = new RegexAutomaton(regex);
    return automaton.searchDifference(
        automaton.readBranches(0).applyAsInt(ACCEPTING_STATE), prefersShortest);
  }

  /**
   * Returns whether there is no alternative and no quantified group. Of two matches, the later (or
   * earlier) ends of each atom then form a match too, so the first is the longest (or shortest).
   */
  private static boolean isAtomSequence(List<String> tokens) {
    return !tokens.contains("|")
        && IntStream.range(1, tokens.size())
            .noneMatch(
                index ->
                    tokens.get(index - 1).equals(")") && Regex.isQuantifier(tokens.get(index)));
  }

  /**
   * Returns whether a match of {@code regex} can be empty, or continue as the next one can start.
   */
  static boolean hasAmbiguousRepetition(Regex regex) {
    RegexAutomaton automaton = new RegexAutomaton(regex);
    return automaton.searchOverlap(automaton.readBranches(0).applyAsInt(ACCEPTING_STATE));
  }

  /** Like the other readers, returns a function that adds states before a given successor. */
  private IntUnaryOperator readBranches(int depth) {
    checkLimit(depth <= MAX_DEPTH);
    List<List<IntUnaryOperator>> branches = new ArrayList<>(List.of(new ArrayList<>()));
    while (tokenIndex < regex.tokens().size()) {
      String token = regex.tokens().get(tokenIndex++);
      if (token.equals(")")) {
        break;
      } else if (token.equals("|")) {
        branches.add(new ArrayList<>());
      } else {
        branches
            .getLast()
            .add(readQuantifier(token.startsWith("(") ? readBranches(depth + 1) : readAtom(token)));
      }
    }
    return next -> addBranch(branches.stream().map(parts -> addSequence(parts, next)).toList());
  }

  private int addSequence(List<IntUnaryOperator> parts, int next) {
    int start = next;
    for (IntUnaryOperator part : parts.reversed()) {
      start = part.applyAsInt(start);
    }
    return start;
  }

  /** Any assertion other than the end of the text is assumed to hold. */
  private IntUnaryOperator readAtom(String token) {
    if (token.equals("\\z") || (token.equals("$") && !regex.flags().contains("m"))) {
      return next -> addState(Kind.TEXT_END, new BitSet(), List.of(next));
    }
    if (token.matches("[$^]|\\\\[bBA]")) {
      return next -> addBranch(List.of(next));
    }
    BitSet characters = charactersByAtom.computeIfAbsent(token, this::matchAlphabet);
    return next -> addState(Kind.ATOM, characters, List.of(next));
  }

  private BitSet matchAlphabet(String atom) {
    BitSet characters = new BitSet();
    Pattern pattern;
    try {
      pattern = Pattern.compile("(?ud)" + regex.flags() + convertAtom(atom));
    } catch (PatternSyntaxException _) {
      pattern = Pattern.compile(Pattern.quote(atom)); // RE2 reads it so, or reports the error.
    }
    for (int index = 0; index < alphabet.size(); index++) {
      characters.set(index, pattern.matcher(alphabet.get(index)).matches());
    }
    return characters;
  }

  /** Java has other names for the POSIX classes, and nests bracket expressions. */
  private static String convertAtom(String atom) {
    return atom.startsWith("[")
        ? "["
            + BRACKET_SYNTAX
                .matcher(
                    atom.substring(1)
                        .replace("[:digit:]", "\\d")
                        .replace("[:xdigit:]", "\\p{XDigit}")
                        .replace("[:blank:]", " \\t")
                        .replace("[:ascii:]", "\\p{ASCII}"))
                .replaceAll("\\\\$1$2")
        : atom;
  }

  private IntUnaryOperator readQuantifier(IntUnaryOperator operand) {
    String token = tokenIndex < regex.tokens().size() ? regex.tokens().get(tokenIndex) : "";
    Matcher bounds =
        BOUNDS.matcher(
            token.replaceFirst("^\\?", "{0,1}").replace("*", "{0,}").replace("+", "{1,}"));
    if (!bounds.matches()) {
      return operand;
    }
    tokenIndex++;
    int minCount = Integer.parseInt(requireNonNull(bounds.group(1)));
    String maxText = requireNonNull(bounds.group(3));
    boolean isUnbounded = ",".equals(bounds.group(2)) && maxText.isEmpty();
    int maxCount = maxText.isEmpty() ? minCount : Integer.parseInt(maxText);
    boolean isLazy = Regex.isLazy(token);
    return next -> {
      int start = next;
      if (isUnbounded) {
        List<Integer> successors = new ArrayList<>();
        start = addBranch(successors);
        successors.addAll(orderChoices(operand.applyAsInt(start), next, isLazy));
      }
      for (int count = maxCount; count > 0; count--) {
        start = operand.applyAsInt(start);
        start = count > minCount ? addBranch(orderChoices(start, next, isLazy)) : start;
      }
      return start;
    };
  }

  private static List<Integer> orderChoices(int repetition, int next, boolean isLazy) {
    return isLazy ? List.of(next, repetition) : List.of(repetition, next);
  }

  private int addBranch(List<Integer> successors) {
    return addState(Kind.BRANCH, new BitSet(), successors);
  }

  private int addState(Kind kind, BitSet characters, List<Integer> successors) {
    checkLimit(states.size() < MAX_STATE_COUNT);
    states.add(new State(kind, characters, successors));
    return states.size() - 1;
  }

  private boolean searchDifference(int start, boolean prefersShortest) {
    List<Integer> distinctCharacters = listDistinctCharacters();
    Position first = new Position(List.of(start), Set.of(start));
    Set<Position> visited = new HashSet<>(List.of(first));
    Deque<Position> queue = new ArrayDeque<>(visited);
    while (!queue.isEmpty()) {
      Position position = queue.remove();
      for (boolean isAtEnd : List.of(true, false)) {
        if (expandStates(position.preferred(), isAtEnd).contains(ACCEPTING_STATE)
            != expandStates(List.copyOf(position.reachable()), isAtEnd).contains(ACCEPTING_STATE)) {
          return true;
        }
      }
      List<Integer> preferred = expandStates(position.preferred(), false);
      List<Integer> reachable = expandStates(List.copyOf(position.reachable()), false);
      if (preferred.contains(ACCEPTING_STATE)) {
        preferred = preferred.subList(0, preferred.indexOf(ACCEPTING_STATE));
        reachable = prefersShortest ? List.of() : reachable;
      }
      for (int character : distinctCharacters) {
        Position next =
            new Position(
                consumeCharacter(preferred, character),
                new HashSet<>(consumeCharacter(reachable, character)));
        if (visited.add(next)) {
          queue.add(next);
        }
      }
    }
    return false;
  }

  private boolean searchOverlap(int start) {
    List<Integer> distinctCharacters = listDistinctCharacters();
    List<Integer> first = expandStates(List.of(start), false);
    Set<List<Integer>> visited = new HashSet<>(List.of(first));
    Deque<List<Integer>> queue = new ArrayDeque<>(visited);
    while (!queue.isEmpty()) {
      List<Integer> current = queue.remove();
      for (int character : distinctCharacters) {
        List<Integer> next = expandStates(consumeCharacter(current, character), false);
        if (current.contains(ACCEPTING_STATE)
            && !next.isEmpty()
            && !consumeCharacter(first, character).isEmpty()) {
          return true;
        }
        if (visited.add(next)) {
          queue.add(next);
        }
      }
    }
    return false;
  }

  /** Returns one character of each set that no atom tells apart. */
  private List<Integer> listDistinctCharacters() {
    Set<List<Boolean>> signatures = new HashSet<>();
    return IntStream.range(0, alphabet.size())
        .filter(
            index ->
                signatures.add(
                    charactersByAtom.values().stream().map(atom -> atom.get(index)).toList()))
        .boxed()
        .toList();
  }

  /** Adds the states that need no further character, in the order of preference. */
  private List<Integer> expandStates(List<Integer> indexes, boolean isAtEnd) {
    regex.checkpoint().run();
    Set<Integer> expanded = new LinkedHashSet<>();
    Deque<Integer> stack = new ArrayDeque<>(indexes);
    while (!stack.isEmpty()) {
      checkLimit(++stepCount <= MAX_STEP_COUNT);
      int index = stack.pop();
      State state = states.get(index);
      if (expanded.add(index)
          && (state.kind() == Kind.BRANCH || (state.kind() == Kind.TEXT_END && isAtEnd))) {
        state.successors().reversed().forEach(stack::push);
      }
    }
    return List.copyOf(expanded);
  }

  private List<Integer> consumeCharacter(List<Integer> indexes, int character) {
    stepCount += indexes.size();
    checkLimit(stepCount <= MAX_STEP_COUNT);
    return indexes.stream()
        .map(states::get)
        .filter(state -> state.characters().get(character))
        .map(state -> state.successors().getFirst())
        .distinct()
        .toList();
  }

  private static void checkLimit(boolean isWithinLimit) {
    if (!isWithinLimit) {
      throw DialectException.createUnsupported(
          "extracting text with a regular expression of this complexity",
          "use smaller repetition counts, or + and *");
    }
  }
}
