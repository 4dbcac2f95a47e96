package dev.lockstep.cli.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/** A file with one process on each line: {@code ROLE HOST [OPTION=VALUE ...]}. */
record HostList(List<Line> lines) {
  /** One process. {@code options} override the generated ones. */
  record Line(Role role, String host, Map<String, String> options) {}

  private static final Pattern HOST = Pattern.compile("[A-Za-z0-9][A-Za-z0-9.-]*");

  /** A byte order mark counts as white space, so that a file saved on Windows reads the same. */
  private static final Splitter WORDS =
      Splitter.on(CharMatcher.whitespace().or(CharMatcher.is('\uFEFF'))).omitEmptyStrings();

  static HostList parse(List<String> text) {
    Map<String, Line> lines = new LinkedHashMap<>();
    for (int index = 0; index < text.size(); index++) {
      List<String> words =
          WORDS.splitToStream(text.get(index)).takeWhile(word -> !word.startsWith("#")).toList();
      if (!words.isEmpty()) {
        Line line = parseLine(words, index + 1);
        checkArgument(
            lines.put(line.role + " " + line.host, line) == null,
            "line %s of the host list repeats %s %s",
            index + 1,
            line.role.getCommandName(),
            line.host);
      }
    }
    return new HostList(List.copyOf(lines.values()));
  }

  private static Line parseLine(List<String> words, int lineNumber) {
    Optional<Role> role =
        Arrays.stream(Role.values())
            .filter(value -> Ascii.equalsIgnoreCase(value.name(), words.getFirst()))
            .findFirst();
    checkArgument(
        role.isPresent() && words.size() >= 2 && HOST.matcher(words.get(1)).matches(),
        "line %s of the host list must start with catalog, store or node, and then a host name without a port",
        lineNumber);
    Map<String, String> options = new LinkedHashMap<>();
    for (String option : words.subList(2, words.size())) {
      int separator = option.indexOf('=');
      checkArgument(
          separator > 0,
          "line %s of the host list has an option that is not NAME=VALUE",
          lineNumber);
      options.put(option.substring(0, separator), option.substring(separator + 1));
    }
    return new Line(role.orElseThrow(), words.get(1), options);
  }

  List<Line> getLines(Role role) {
    return lines.stream().filter(line -> line.role == role).toList();
  }
}
