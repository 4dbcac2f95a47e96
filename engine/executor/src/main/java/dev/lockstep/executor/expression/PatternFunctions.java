package dev.lockstep.executor.expression;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import dev.lockstep.executor.expression.Expression.Call;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** LIKE, and regular expressions in the syntax of RE2, which DuckDB uses too. */
final class PatternFunctions {
  private static final int MAX_REGEX_LENGTH = 256;

  /** For one row. A match may run every instruction on every character, without interruption. */
  private static final int MAX_REGEX_STEP_COUNT = 1 << 15;

  private PatternFunctions() {}

  static void register(Functions functions) {
    functions.add(
        "~~ !~~ ~~* !~~* like_escape not_like_escape ilike_escape not_ilike_escape",
        PatternFunctions::createLike);
    functions.add(
        "regexp_matches", call -> createRegex(call, 2, matcher -> matcher.find() ? 1L : 0L));
    functions.add(
        "regexp_full_match", call -> createRegex(call, 2, matcher -> matcher.matches() ? 1L : 0L));
    functions.add("regexp_extract", PatternFunctions::createExtraction);
    functions.add("regexp_replace", PatternFunctions::createReplacement);
  }

  private static Kernel createLike(Call call) {
    boolean isNegated = call.name().startsWith("!") || call.name().startsWith("not");
    boolean ignoresCase = call.name().endsWith("*") || call.name().contains("ilike");
    String escape = call.arguments().size() > 2 ? call.getConstant(2, String.class) : "";
    checkSupported(
        escape.isEmpty() || (escape.length() == 1 && "\\!#$^|/".contains(escape)),
        "escape character");
    UnaryOperator<String> normalizer =
        ignoresCase ? TextFunctions::toLowerCase : UnaryOperator.identity();
    String patternText = normalizer.apply(call.getConstant(1, String.class));
    LikePattern pattern = new LikePattern(patternText, escape);
    if (ignoresCase || !pattern.hasOnlyLiterals()) {
      return MemoizingKernel.create(
          call,
          values -> pattern.matches(normalizer.apply((String) values[0])) == isNegated ? 0L : 1L);
    }
    return (inputs, result, rowCount) -> {
      Object[] texts = inputs[0].getObjects();
      long[] output = result.getLongs();
      TextBudget budget = new TextBudget();
      for (int i = 0; i < rowCount; i++) {
        if (!result.isNull(i)) {
          budget.addSearch((String) texts[i], patternText);
          output[i] = pattern.matches((String) texts[i]) == isNegated ? 0 : 1;
        }
      }
    };
  }

  private static Kernel createExtraction(Call call) {
    long group = call.arguments().size() > 2 ? call.getConstant(2, Long.class) : 0;
    checkSupported(group >= 0 && group <= 9, "group of regexp_extract");
    return createRegex(
        call,
        3,
        matcher -> {
          checkSupported(group <= matcher.groupCount(), "group of regexp_extract");
          return matcher.find() ? Objects.requireNonNullElse(matcher.group((int) group), "") : "";
        });
  }

  private static Kernel createReplacement(Call call) {
    String options = getOptions(call, 3);
    Pattern pattern = compileRegex(call, options.replace("g", ""));
    // Each part after the first starts with a group number.
    List<String> parts = Splitter.on('\\').splitToList(call.getConstant(2, String.class));
    List<String> references = parts.subList(1, parts.size());
    CharMatcher groupDigits =
        CharMatcher.inRange('0', (char) ('0' + Math.min(9, pattern.groupCount())));
    checkSupported(
        references.stream().allMatch(part -> groupDigits.indexIn(part) == 0),
        "replacement of regexp_replace");
    boolean isGlobal = options.contains("g");
    return MemoizingKernel.create(
        call,
        values -> {
          String text = (String) values[0];
          Matcher matcher = createMatcher(pattern, text);
          StringBuilder output = new StringBuilder();
          int endIndex = 0;
          while ((isGlobal || endIndex == 0) && matcher.find()) {
            checkSupported(matcher.end() > matcher.start(), "replacement of an empty match");
            output
                .append(text, /* start= */ endIndex, /* end= */ matcher.start())
                .append(parts.getFirst());
            for (String part : references) {
              output
                  .append(Objects.requireNonNullElse(matcher.group(part.charAt(0) - '0'), ""))
                  .append(part, 1, part.length());
              TextFunctions.checkLength(output);
            }
            TextFunctions.checkLength(output);
            endIndex = matcher.end();
          }
          return output.append(text, endIndex, text.length()).toString();
        });
  }

  private static Kernel createRegex(
      Call call, int optionsIndex, Function<Matcher, Object> function) {
    Pattern pattern = compileRegex(call, getOptions(call, optionsIndex));
    return MemoizingKernel.create(
        call, values -> function.apply(createMatcher(pattern, (String) values[0])));
  }

  private static Matcher createMatcher(Pattern pattern, String text) {
    checkSupported(
        (long) text.length() * pattern.programSize() <= MAX_REGEX_STEP_COUNT, "long string");
    return pattern.matcher(text);
  }

  private static String getOptions(Call call, int index) {
    return call.arguments().size() > index ? call.getConstant(index, String.class) : "";
  }

  private static Pattern compileRegex(Call call, String options) {
    String regex = call.getConstant(1, String.class);
    // Nested counted repetitions compile to huge programs, and \B can match inside a character.
    checkSupported(
        regex.length() <= MAX_REGEX_LENGTH
            && Stream.of("){", "}{", "\\p", "\\P", "\\B").noneMatch(regex::contains)
            && CharMatcher.anyOf("is").matchesAllOf(options)
            && CharMatcher.ascii().matchesAllOf(regex),
        "regular expression");
    try {
      return Pattern.compile(options.isEmpty() ? regex : "(?" + options + ")" + regex);
    } catch (PatternSyntaxException _) {
      throw new UnsupportedPlanException("regular expression");
    }
  }
}
