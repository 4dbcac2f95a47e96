package dev.lockstep.cli.option;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.OptionSpec;

/** Option values from a config file, which override those from environment variables. */
public record ConfigValues(Map<String, String> fileValues, Map<String, String> environment) {
  /** Combines {@code fileValues} with the environment of this process. */
  public static ConfigValues of(Map<String, String> fileValues) {
    return new ConfigValues(fileValues, System.getenv());
  }

  public static ConfigValues readFile(Path file) throws IOException {
    Properties properties = new Properties();
    properties.load(new StringReader(TextFiles.stripByteOrderMark(Files.readString(file))));
    return of(Maps.fromProperties(properties));
  }

  /** Returns the value in the form that picocli expects of a default value, or null. */
  public @Nullable String findDefaultValue(OptionSpec option) {
    String key = option.longestName().substring("--".length());
    String variable = "LOCKSTEP_" + key.toUpperCase(Locale.ROOT).replace('-', '_');
    String value = fileValues.getOrDefault(key, environment.get(variable));
    // picocli would expand "${...}" inside a secret.
    return value == null ? null : value.strip().replace("$", "$$");
  }

  /** Omits the values, which include secrets. */
  @Override
  public String toString() {
    return "ConfigValues" + fileValues.keySet();
  }
}
