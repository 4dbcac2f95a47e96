package dev.lockstep.sql.postgres.function;

import static dev.lockstep.sql.postgres.Expression.ofString;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A PostgreSQL regular expression in the syntax of RE2, which DuckDB uses.
 *
 * @param flags RE2's inline flags
 * @param tokens the atoms and operators
 * @param checkpoint runs often during an analysis of the pattern, and can throw to stop that
 */
record Regex(String flags, List<String> tokens, Runnable checkpoint) {
  static final String OVERLAP_ERROR =
      "extracting text with a repetition that can consume the start of an optional part after it is"
          + " not supported; end the pattern with $, or start the parts with different characters";

  private static final Pattern TOKEN =
      Pattern.compile(
          "(?s)\\[\\^?+]?+(?:\\[:\\w+:]|\\\\.|[^]])*+]|\\\\u\\p{XDigit}{4}|\\\\.|\\(\\?<?.|(?:[*+?]|\\{\\d+,?\\d*})\\??|.");
  private static final Pattern BRACKET_ITEM =
      Pattern.compile("(?s)\\[:\\w+:]|\\[[.=]|\\\\u\\p{XDigit}{4}|\\\\.");
  private static final Pattern INLINE_FLAGS = Pattern.compile("\\(\\?([a-z]+)\\)");
  private static final Pattern QUANTIFIER = Pattern.compile("[*+?].*|\\{.+");

  /** Also has the vowel signs of scripts such as Thai, for which RE2 has no class. */
  private static final String ALPHABETIC =
      "\\pL"
          + listRanges(
              codePoint -> Character.isAlphabetic(codePoint) && !Character.isLetter(codePoint));

  private static final String ALPHANUMERIC = ALPHABETIC + "\\p{Nd}";

  /** The visible characters that are no letter, digit, mark or symbol. */
  private static final String OTHER_VISIBLE = "\\pP\\p{No}\\p{Cf}\\p{Co}\\x{A0}\\x{2007}\\x{202F}";

  private static final String GRAPHIC = "\\pL\\pM\\pN\\pS" + OTHER_VISIBLE;
  private static final String PUNCTUATION =
      "\\p{Sm}\\p{Sc}\\p{Sk}" + OTHER_VISIBLE + listRanges(Regex::isMarkOrSymbol);
  private static final String SPACE =
      "\\t-\\r \\x{1680}\\x{2000}-\\x{2006}\\x{2008}-\\x{200A}\\x{2028}\\x{2029}\\x{205F}\\x{3000}";

  static Regex parsePattern(String pattern, String flags, Runnable checkpoint) {
    Matcher inline = INLINE_FLAGS.matcher(pattern);
    boolean hasInlineFlags = inline.lookingAt();
    boolean ignoresCase = false;
    boolean isMultiline = false;
    String allFlags = flags + (hasInlineFlags ? inline.group(1) : "");
    for (int index = 0; index < allFlags.length(); index++) {
      char flag = allFlags.charAt(index);
      switch (flag) {
        case 'i', 'c' -> ignoresCase = flag == 'i';
        case 'n', 'm', 's' -> isMultiline = flag != 's';
        default ->
            throw DialectException.createUnsupported(
                "the regular expression flag " + flag + " here", "use i, c, n, m or s");
      }
    }
    List<String> tokens = new ArrayList<>();
    Matcher matcher = TOKEN.matcher(pattern.substring(hasInlineFlags ? inline.end() : 0));
    while (matcher.find()) {
      tokens.add(convertToken(requireNonNull(matcher.group()), isMultiline));
    }
    return new Regex(
        "(?" + (ignoresCase ? "i" : "") + (isMultiline ? "m" : "s") + ")", tokens, checkpoint);
  }

  private static String convertToken(String token, boolean isMultiline) {
    if (token.startsWith("[")) {
      String items =
          BRACKET_ITEM
              .matcher(token.substring(1))
              .replaceAll(item -> Matcher.quoteReplacement(convertItem(item.group())));
      return "["
          + (isMultiline
              ? items.replaceFirst("^\\^(?=[]-])", "^\\\\").replaceFirst("^\\^", "^\\\\n")
              : items);
    }
    return switch (token) {
      case "\\w", "\\s" -> "[" + convertItem(token) + "]";
      case "\\W", "\\S" -> "[^" + convertItem(Ascii.toLowerCase(token)) + "]";
      case "\\y" -> "\\b";
      case "\\Y" -> "\\B";
      case "\\Z" -> "\\z";
      case "\\A", "(?:" -> token;
      default -> convertItem(token);
    };
  }

  private static String convertItem(String item) {
    return switch (item) {
      case "\\w", "[:word:]" -> ALPHANUMERIC + "_";
      case "\\s", "[:space:]" -> SPACE;
      case "[:alnum:]" -> ALPHANUMERIC;
      case "[:alpha:]" -> ALPHABETIC;
      case "[:graph:]" -> GRAPHIC;
      case "[:print:]" -> GRAPHIC + "\\p{Zs}";
      case "[:punct:]" -> PUNCTUATION;
      case "[:cntrl:]" -> "\\p{Cc}";
      case "[:upper:]" -> "\\p{Lu}";
      case "[:lower:]" -> "\\p{Ll}";
      case "\\b" -> "\\x08";
      case "\\B" -> "\\\\";
      case "\\d", "\\D", "\\a", "\\f", "\\n", "\\r", "\\t", "\\v" -> item;
      default -> {
        if (item.matches("\\\\\\p{Alnum}|\\(\\?.+|\\[[.=]")) {
          throw DialectException.createUnsupported(
              item + " in a regular expression",
              "use a bracket expression, a capture group or a second condition");
        }
        yield item.startsWith("\\u") ? "\\x{" + item.substring(2) + "}" : item;
      }
    };
  }

  private static boolean isMarkOrSymbol(int codePoint) {
    return switch (Character.getType(codePoint)) {
      case Character.NON_SPACING_MARK,
          Character.COMBINING_SPACING_MARK,
          Character.ENCLOSING_MARK,
          Character.OTHER_SYMBOL ->
          !Character.isAlphabetic(codePoint);
      default -> false;
    };
  }

  /**
   * Returns the items of a bracket expression for the non-ASCII code points that pass {@code test}.
   */
  private static String listRanges(IntPredicate test) {
    StringBuilder ranges = new StringBuilder();
    for (int codePoint = 128; codePoint < Character.MAX_CODE_POINT; codePoint++) {
      if (test.test(codePoint)) {
        if (!test.test(codePoint - 1)) {
          ranges.appendCodePoint(codePoint).append('-');
        }
        if (!test.test(codePoint + 1)) {
          ranges.appendCodePoint(codePoint);
        }
      }
    }
    return ranges.toString();
  }

  Expression toLiteral() {
    return ofString(flags + String.join("", tokens));
  }

  int countGroups() {
    return (int) tokens.stream().filter("("::equals).count();
  }

  /** RE2 has only ASCII word boundaries. */
  boolean hasWordBoundary() {
    return tokens.contains("\\b") || tokens.contains("\\B");
  }

  /**
   * Refuses a pattern where RE2's first match can differ from PostgreSQL's longest one: with
   * alternatives that can match at the same index, with both greedy and lazy quantifiers, or with
   * overlapping repetitions in a group. The caller checks {@link #canMatchLess}.
   */
  void checkMatchLength() {
    long preferenceCount =
        IntStream.range(0, tokens.size())
            .filter(this::hasLengthPreference)
            .mapToObj(index -> isLazy(tokens.get(index)))
            .distinct()
            .count();
    if (preferenceCount > 1) {
      throw DialectException.createUnsupported(
          "mixing non-greedy quantifiers with greedy ones or with |",
          "replace .*? with a negated bracket expression such as [^,]*");
    }
    Deque<List<Integer>> branchStarts = new ArrayDeque<>();
    branchStarts.push(new ArrayList<>(List.of(0)));
    for (int index = 0; index < tokens.size(); index++) {
      String token = tokens.get(index);
      int next = index + 1;
      if (token.startsWith("(")) {
        branchStarts.push(new ArrayList<>(List.of(next)));
      } else if (token.equals(")") && branchStarts.size() > 1) {
        branchStarts.pop();
      } else if (token.equals("|")) {
        if (!branchStarts.getFirst().stream().allMatch(start -> isOrderIrrelevant(start, next))) {
          throw DialectException.createUnsupported(
              "extracting text with alternatives that can match at the same index",
              "put the longer alternative first, or start each with a different character");
        }
        branchStarts.getFirst().add(next);
      }
    }
    checkFirstMatch();
  }

  private void checkFirstMatch() {
    boolean isLazy = tokens.stream().anyMatch(Regex::isLazy);
    Stream<Regex> groups =
        IntStream.range(0, tokens.size())
            .filter(index -> tokens.get(index).equals("("))
            .mapToObj(
                start ->
                    new Regex(flags, tokens.subList(start + 1, findGroupEnd(start)), checkpoint));
    if (Stream.concat(isLazy ? Stream.of(this) : Stream.empty(), groups)
        .anyMatch(part -> RegexAutomaton.hasOtherFirstMatch(part, isLazy))) {
      throw new DialectException("0A000", OVERLAP_ERROR);
    }
  }

  /**
   * Returns whether RE2's match of this greedy pattern is shorter than PostgreSQL's in some text.
   */
  boolean canMatchLess() {
    return tokens.stream().noneMatch(Regex::isLazy)
        && RegexAutomaton.hasOtherFirstMatch(this, false);
  }

  /** Returns the index of the parenthesis that closes the one at {@code start}. */
  private int findGroupEnd(int start) {
    int index = start + 1;
    for (int depth = 1; index < tokens.size(); index++) {
      depth += tokens.get(index).startsWith("(") ? 1 : tokens.get(index).equals(")") ? -1 : 0;
      if (depth == 0) {
        break;
      }
    }
    return index;
  }

  /**
   * Refuses to read the capture {@code group} if a repetition around it can omit it, where RE2
   * keeps an earlier text, or can divide its text in several ways, where the systems differ too.
   */
  void checkCapture(int group) {
    if (group == 0) {
      return;
    }
    int start =
        IntStream.range(0, tokens.size())
            .filter(index -> tokens.get(index).equals("("))
            .toArray()[group - 1];
    boolean isOptional = false;
    for (int index = start; index >= 0; index--) {
      int end = tokens.get(index).startsWith("(") ? findGroupEnd(index) : -1;
      if (end > start) {
        String quantifier = getToken(end + 1);
        isOptional |= index < start && hasAlternatives(index, end);
        if (isQuantifier(quantifier)
            && !quantifier.startsWith("?")
            && (isOptional
                || RegexAutomaton.hasAmbiguousRepetition(
                    new Regex(flags, tokens.subList(index + 1, end), checkpoint)))) {
          throw DialectException.createUnsupported(
              "a capture within a repetition that can omit it, or can divide the text in several ways,",
              "capture all repetitions in one group, and write (?: for the inner ones");
        }
        isOptional |= quantifier.matches("[*?].*|\\{0.*");
      }
    }
  }

  private boolean hasAlternatives(int start, int end) {
    int index = start + 1;
    while (index < end && !tokens.get(index).equals("|")) {
      index = (tokens.get(index).startsWith("(") ? findGroupEnd(index) : index) + 1;
    }
    return index < end;
  }

  static boolean isLazy(String token) {
    return isQuantifier(token) && token.length() > 1 && token.endsWith("?");
  }

  /** An alternation is greedy, but after a lazy quantifier that matters only if lengths differ. */
  private boolean hasLengthPreference(int index) {
    String token = tokens.get(index);
    return token.equals("|")
        ? tokens.stream().limit(index).noneMatch(Regex::isLazy) || !hasEqualBranchLengths(index)
        : isQuantifier(token) && !token.matches("\\{\\d+}");
  }

  /**
   * Returns whether the {@code |} at {@code index} is in a group whose branches match one fixed
   * number of characters. A branch may also be the end of the text, where no match is shorter.
   */
  private boolean hasEqualBranchLengths(int index) {
    int start = index;
    while (start >= 0 && !tokens.get(start).startsWith("(")) {
      start--;
    }
    if (start < 0) {
      return false;
    }
    Set<Integer> lengths = new HashSet<>();
    int end = start;
    do {
      int branchStart = ++end;
      while (!getToken(end).matches("[|)]")) {
        end++;
      }
      List<String> branch = tokens.subList(branchStart, end);
      if (!branch.equals(List.of("$")) || flags.contains("m")) {
        if (branch.stream()
            .anyMatch(token -> isQuantifier(token) || token.matches("[$^]|\\(.*|\\\\[bBAz]"))) {
          return false;
        }
        lengths.add(branch.size());
      }
    } while (getToken(end).equals("|"));
    return end > index && lengths.size() <= 1;
  }

  /** Returns whether the branches exclude each other, or the later one is no longer. */
  private boolean isOrderIrrelevant(int earlierStart, int laterStart) {
    int earlier = skipAnchor(earlierStart);
    int later = skipAnchor(laterStart);
    boolean isAligned = true;
    while (!isBranchEnd(later)) {
      if (isBranchEnd(earlier)) {
        return false;
      }
      if (!tokens.get(earlier).equals(tokens.get(later))) {
        return isAligned && (excludesAtom(earlier, later) || excludesAtom(later, earlier));
      }
      isAligned &= !isQuantifier(tokens.get(later));
      earlier++;
      later++;
    }
    return true;
  }

  private int skipAnchor(int index) {
    return getToken(index).equals("^") ? index + 1 : index;
  }

  private boolean isBranchEnd(int index) {
    return getToken(index).matches("[|)$]");
  }

  /**
   * Returns whether both atoms are required, and no character of an ASCII atom matches the other.
   */
  private boolean excludesAtom(int asciiIndex, int otherIndex) {
    String atom = tokens.get(asciiIndex);
    String other = tokens.get(otherIndex);
    if (IntStream.of(asciiIndex, otherIndex)
        .anyMatch(
            index ->
                getToken(index + 1).matches("[*?].*|\\{0.*")
                    || isQuantifier(tokens.get(index))
                    || tokens.get(index).matches("[(^{\\[\\\\]|\\(.*|\\\\[bBAz]|.+\\[.*"))) {
      return false;
    }
    Pattern otherPattern = Pattern.compile("(?u)" + flags + other);
    if (atom.matches("[^.]")) {
      return !otherPattern.matcher(atom).matches();
    }
    Pattern atomPattern = Pattern.compile(flags + atom);
    return CharMatcher.ascii().matchesAllOf(atom)
        && !atom.matches("\\.|\\[\\^.*|.*\\\\[pxD].*")
        && IntStream.range(0, 128)
            .mapToObj(Character::toString)
            .filter(atomPattern.asMatchPredicate())
            .noneMatch(otherPattern.asMatchPredicate());
  }

  private String getToken(int index) {
    return index < tokens.size() ? tokens.get(index) : ")";
  }

  static boolean isQuantifier(String token) {
    return QUANTIFIER.matcher(token).matches();
  }
}
