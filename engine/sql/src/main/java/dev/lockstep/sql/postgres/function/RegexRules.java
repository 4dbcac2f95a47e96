package dev.lockstep.sql.postgres.function;

import static dev.lockstep.sql.postgres.Expression.ofString;
import static dev.lockstep.sql.postgres.SqlType.BOOLEAN;
import static dev.lockstep.sql.postgres.SqlType.TEXT;
import static dev.lockstep.sql.postgres.function.Templates.expandTemplate;
import static dev.lockstep.sql.postgres.function.Templates.failIf;
import static dev.lockstep.sql.postgres.function.Templates.resolveArgument;
import static java.util.stream.Collectors.joining;

import dev.lockstep.sql.postgres.Call;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SqlType;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Functions that take a regular expression. */
final class RegexRules {
  private static final SqlType TEXT_ARRAY = TEXT.toArrayType();

  private RegexRules() {}

  static void addRules(RuleTable rules) {
    rules.addRule("regexp_like", RegexRules::translateLike);
    rules.addRule("regexp_match", RegexRules::extractGroups);
    rules.addRule("regexp_matches", RegexRules::translateMatches);
    rules.addRule("regexp_replace", RegexRules::translateReplace);
    rules.addRule("regexp_split_to_array", RegexRules::translateSplit);
    rules.addRule(
        "regexp_split_to_table", call -> expandTemplate(TEXT, "unnest(%s)", translateSplit(call)));
  }

  private static String getFlags(Call call, int index) {
    if (call.arguments().size() > index + 1
        || (call.arguments().size() > index && call.getArgumentType(index).isNumber())) {
      throw call.createUndefinedError();
    }
    return call.arguments().size() > index && !call.getArgument(index).isNull()
        ? call.requireConstant(index, "")
        : "";
  }

  private static Regex parsePattern(Call call, String flags) {
    return Regex.parsePattern(
        call.getArgument(1).isNull() ? "" : call.requireConstant(1, ""),
        flags,
        call.context()::runCheckpoint);
  }

  private static Regex parseExtractingPattern(Call call, String flags) {
    Regex regex = parsePattern(call, flags);
    regex.checkMatchLength();
    return regex;
  }

  /** Returns the text to search, which is NULL if any argument is the constant NULL. */
  private static Expression getSubject(Call call, Regex regex) {
    if (call.arguments().stream().anyMatch(Expression::isNull)) {
      return expandTemplate(
          TEXT, "CAST(left(%s, NULL) AS VARCHAR)", resolveArgument(call, 0, TEXT));
    }
    Expression text = resolveArgument(call, 0, TEXT);
    return regex.hasWordBoundary()
        ? expandTemplate(
            TEXT,
            failIf(
                "strlen(%1$s) <> length(%1$s)",
                "0A000: \\y on text that is not ASCII is not supported; use (^|\\W) or (\\W|$)",
                "%1$s"),
            text)
        : text;
  }

  private static Expression translateLike(Call call) {
    String flags = getFlags(call, 2);
    if (call.getArgument(1).isConstant()) {
      Regex regex = parsePattern(call, flags);
      return expandTemplate(
          BOOLEAN, "regexp_matches(%s, %s)", getSubject(call, regex), regex.toLiteral());
    }
    Regex prefix = Regex.parsePattern("", flags, call.context()::runCheckpoint);
    return expandTemplate(
        BOOLEAN,
        failIf(
            "regexp_matches(%2$s, '\\\\[0-9A-Za-ce-z]|\\[[:=]|\\[\\[\\.|\\(\\?[^:]')",
            "0A000: a computed regular expression with a class, an escape or a flag is not supported; write a literal or a parameter",
            "regexp_matches(%1$s, %3$s || %2$s)"),
        getSubject(call, prefix),
        resolveArgument(call, 1, TEXT),
        prefix.toLiteral());
  }

  /** Like {@link #getSubject}. A first match that reaches the end of the text is the longest. */
  private static Expression getExtractedSubject(Call call, Regex regex) {
    Expression text = getSubject(call, regex);
    return regex.canMatchLess()
        ? expandTemplate(
            TEXT,
            failIf(
                "regexp_matches(%1$s, %2$s) AND right(regexp_replace(%1$s, %2$s, 'x'), 1) = right(regexp_replace(%1$s, %2$s, 'y'), 1)",
                "0A000: " + Regex.OVERLAP_ERROR, "%1$s"),
            text,
            regex.toLiteral())
        : text;
  }

  /** Unlike regexp_extract, regexp_extract_all returns NULL for a group that did not match. */
  private static String listGroups(Regex regex, String matchIndex) {
    IntStream.rangeClosed(1, regex.countGroups()).forEach(regex::checkCapture);
    return IntStream.rangeClosed(Math.min(1, regex.countGroups()), regex.countGroups())
        .mapToObj(group -> "regexp_extract_all(%1$s, %2$s, " + group + ")[" + matchIndex + "]")
        .collect(joining(", ", "[", "]"));
  }

  static Expression extractSubstring(Call call) {
    if (call.arguments().size() != 2) {
      throw DialectException.createUnsupported(
          "substring with SIMILAR", "use substring(text FROM 'regular expression')");
    }
    Regex regex = parseExtractingPattern(call, "");
    regex.checkCapture(Math.min(1, regex.countGroups()));
    return expandTemplate(
        TEXT,
        "regexp_extract_all(%s, %s, " + Math.min(1, regex.countGroups()) + ")[1]",
        getExtractedSubject(call, regex),
        regex.toLiteral());
  }

  private static Expression extractGroups(Call call) {
    Regex regex = parseExtractingPattern(call, getFlags(call, 2));
    return expandTemplate(
        TEXT_ARRAY,
        "(CASE WHEN regexp_matches(%1$s, %2$s) THEN " + listGroups(regex, "1") + " END)",
        getExtractedSubject(call, regex),
        regex.toLiteral());
  }

  private static Expression translateMatches(Call call) {
    String flags = getFlags(call, 2);
    Regex regex = parseExtractingPattern(call, flags.replace("g", ""));
    String matchCount =
        flags.contains("g")
            ? "len(regexp_extract_all(%1$s, %2$s))"
            : "CAST(regexp_matches(%1$s, %2$s) AS INTEGER)";
    return expandTemplate(
        TEXT_ARRAY,
        "unnest(%s)",
        expandTemplate(
            TEXT_ARRAY.toArrayType(),
            "list_transform(generate_series(1, "
                + matchCount
                + "), lambda lockstep_match_index: "
                + listGroups(regex, "lockstep_match_index")
                + ")",
            getExtractedSubject(call, regex),
            regex.toLiteral()));
  }

  private static Expression translateReplace(Call call) {
    String flags = getFlags(call, 3);
    Regex regex = parseExtractingPattern(call, flags.replace("g", ""));
    Expression replacement =
        call.getArgument(2)
            .findConstant()
            .map(text -> ofString(convertReplacement(text, regex)))
            .orElse(
                expandTemplate(
                    TEXT,
                    failIf(
                        "contains(%1$s, '\\')",
                        "0A000: a computed replacement with a backslash is not supported; write a literal or a parameter",
                        "%1$s"),
                    resolveArgument(call, 2, TEXT)));
    String template = "regexp_replace(%1$s, %2$s, %3$s" + (flags.contains("g") ? ", 'g')" : ")");
    if (flags.contains("g") && !replacement.getSql().equals("''")) {
      // RE2 skips an empty match that follows another match.
      template =
          failIf(
              "regexp_matches('', %2$s) AND regexp_replace(%1$s, %2$s, '', 'g') <> %1$s",
              describeEmptyMatch(call), template);
    }
    return expandTemplate(
        TEXT, template, getExtractedSubject(call, regex), regex.toLiteral(), replacement);
  }

  private static String describeEmptyMatch(Call call) {
    return "0A000: "
        + call.name()
        + " with a pattern that matches both empty and other text is not supported; use + instead of *";
  }

  private static String convertReplacement(String replacement, Regex regex) {
    return Pattern.compile("\\\\[1-9&\\\\]?")
        .matcher(replacement)
        .replaceAll(
            match ->
                Matcher.quoteReplacement(
                    switch (match.group()) {
                      case "\\&" -> "\\0";
                      case "\\", "\\\\" -> "\\\\";
                      default -> convertGroupReference(match.group().charAt(1) - '0', regex);
                    }));
  }

  private static String convertGroupReference(int group, Regex regex) {
    if (group > regex.countGroups()) {
      return "";
    }
    regex.checkCapture(group);
    return "\\" + group;
  }

  private static Expression translateSplit(Call call) {
    Regex regex = parseExtractingPattern(call, getFlags(call, 2));
    String template = "regexp_split_to_array(%1$s, %2$s)";
    if (regex.hasWordBoundary() || regex.tokens().contains("^") || regex.tokens().contains("\\A")) {
      throw DialectException.createUnsupported(
          call.name() + " with ^ or a word boundary", "use regexp_replace and string_to_array");
    }
    return expandTemplate(
        TEXT_ARRAY,
        regex.tokens().isEmpty()
            ? template
            : failIf("regexp_matches('', %2$s)", describeEmptyMatch(call), template),
        getExtractedSubject(call, regex),
        regex.toLiteral());
  }
}
