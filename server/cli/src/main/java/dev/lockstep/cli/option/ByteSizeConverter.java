package dev.lockstep.cli.option;

import static java.util.Objects.requireNonNull;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine;

/** Parses a size such as {@code 512MiB} or {@code 2GiB} into bytes. */
public final class ByteSizeConverter implements CommandLine.ITypeConverter<Long> {
  private static final Pattern SIZE_PATTERN = Pattern.compile("(\\d{1,6}) ?([KMGT])iB");
  private static final String UNIT_PREFIXES = "KMGT";

  @Override
  public Long convert(String text) {
    Matcher matcher = SIZE_PATTERN.matcher(text);
    if (!matcher.matches()) {
      throw new CommandLine.TypeConversionException(
          "'%s' is not a size such as 512MiB or 2GiB".formatted(text));
    }
    int exponent = 10 * (UNIT_PREFIXES.indexOf(requireNonNull(matcher.group(2))) + 1);
    return Long.parseLong(requireNonNull(matcher.group(1))) << exponent;
  }
}
