package dev.lockstep.server.query;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.primitives.Longs;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.sql.SqlLiterals;
import dev.lockstep.sql.lexer.Lexer;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads version selectors from SQL comments whose first word is {@code lockstep}. */
public final class SelectorComments {
  /** A line comment is often prose, so it counts only if an assignment follows that word. */
  private static final Pattern SELECTOR_COMMENT =
      Pattern.compile(
          "/\\*\\s*+lockstep(?![\\w-])(.*)\\*/|--\\s*+lockstep([\\s:]++\\w++\\s*+=.*)",
          Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

  private static final Pattern ASSIGNMENT =
      Pattern.compile("\\s++(\\w++)\\s*+=\\s*+(?:(\\d++)|'((?:[^']|'')++)')\\s*+");
  private static final int MAX_QUOTED_LENGTH = 100;

  private SelectorComments() {}

  /** Returns the selector in the comments of {@code sql}, or {@code Latest} if it has none. */
  public static VersionSelector parseSelector(String sql) {
    return parseComments(
        sql.contains("/*") || sql.contains("--") ? Lexer.listComments(sql) : List.of());
  }

  /** Like {@link #parseSelector}, for the {@code comments} of a statement. */
  public static VersionSelector parseComments(List<String> comments) {
    VersionSelector selector = new VersionSelector.Latest();
    for (String comment : comments) {
      Matcher match = SELECTOR_COMMENT.matcher(comment);
      if (match.matches()) {
        String text = requireNonNullElse(match.group(1), match.group(2));
        selector = mergeSelectors(selector, parseAssignment(text));
      }
    }
    return selector;
  }

  /** Returns the selector that satisfies both, or throws {@code INVALID_SQL}. */
  public static VersionSelector mergeSelectors(VersionSelector first, VersionSelector second) {
    if (isImpliedBy(first, second)) {
      return second;
    }
    if (isImpliedBy(second, first)) {
      return first;
    }
    throw new LockstepException(
        ErrorCode.INVALID_SQL,
        "the version selectors %s and %s disagree"
            .formatted(formatSelector(first), formatSelector(second)));
  }

  /** Returns whether a read with {@code other} satisfies {@code selector}, which may be absent. */
  public static boolean isImpliedBy(VersionSelector selector, VersionSelector other) {
    return switch (selector) {
      case VersionSelector.Latest _ -> true;
      case VersionSelector.AtLeast(long minimum) ->
          (other instanceof VersionSelector.AtLeast(long bound) && bound >= minimum)
              || (other instanceof VersionSelector.Exact(long version) && version >= minimum);
      default -> selector.equals(other);
    };
  }

  /** Returns {@code selector} as a comment spells it. */
  public static String formatSelector(VersionSelector selector) {
    return switch (selector) {
      case VersionSelector.Latest _ -> "latest";
      case VersionSelector.AtLeast(long version) -> "min_version=" + version;
      case VersionSelector.Exact(long version) -> "version=" + version;
      case VersionSelector.Pinned(String pin) -> "pin=" + SqlLiterals.quote(pin);
      case VersionSelector.Tagged(String tag) -> "tag=" + SqlLiterals.quote(tag);
      case VersionSelector.AsOf(Instant time) -> "timestamp='" + time + "'";
    };
  }

  private static VersionSelector parseAssignment(String text) {
    Matcher assignment = ASSIGNMENT.matcher(text);
    if (!assignment.matches()) {
      throw createMalformedError(text);
    }
    String value = requireNonNullElse(assignment.group(2), assignment.group(3)).replace("''", "'");
    return switch (Ascii.toLowerCase(requireNonNull(assignment.group(1)))) {
      case "version" -> new VersionSelector.Exact(parseVersion(value, text));
      case "min_version" -> new VersionSelector.AtLeast(parseVersion(value, text));
      case "pin" -> new VersionSelector.Pinned(value);
      case "tag" -> new VersionSelector.Tagged(value);
      case "timestamp" -> new VersionSelector.AsOf(parseTimestamp(value, text));
      default -> throw createMalformedError(text);
    };
  }

  private static long parseVersion(String value, String text) {
    Long version = Longs.tryParse(value);
    if (version == null || version < 0) {
      throw createMalformedError(text);
    }
    return version;
  }

  private static Instant parseTimestamp(String value, String text) {
    try {
      return OffsetDateTime.parse(value).toInstant();
    } catch (DateTimeParseException _) {
      throw createMalformedError(text);
    }
  }

  private static LockstepException createMalformedError(String text) {
    return new LockstepException(
        ErrorCode.INVALID_SQL,
        "the comment /* lockstep%s*/ must hold one of version=42, min_version=42, tag='name', pin='id' and timestamp='2027-01-08T10:00:00Z'"
            .formatted(Ascii.truncate(text, MAX_QUOTED_LENGTH, "...")));
  }
}
