package dev.lockstep.cli.option;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/**
 * Lets every option of a command also come from a file or the environment, which keeps secrets out
 * of process arguments. A flag overrides the file, and the file overrides the environment.
 */
public final class ConfigFileOption {
  private ConfigValues values = ConfigValues.of(Map.of());

  @Spec(Spec.Target.MIXEE)
  @SuppressWarnings("NullAway.Init") // Injected by picocli.
  private CommandSpec command;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description =
          "A properties file whose keys are option names without the leading dashes. An option"
              + " such as --data-directory can also be set as LOCKSTEP_DATA_DIRECTORY.")
  void loadFile(@Nullable Path file) {
    if (file == null) {
      return;
    }
    try {
      values = ConfigValues.readFile(file);
    } catch (IOException | IllegalArgumentException e) {
      throw new ParameterException(command.commandLine(), "cannot read --config: " + e, e);
    }
    for (String key : values.fileValues().keySet()) {
      if (!command.optionsMap().containsKey("--" + key)) {
        throw new ParameterException(
            command.commandLine(),
            "%s has the key '%s', but there is no option --%s".formatted(file, key, key));
      }
    }
  }

  /** Returns the configured value of {@code argument} if its command has this mixin, or null. */
  public static @Nullable String findDefaultValue(ArgSpec argument) {
    if (argument instanceof OptionSpec option && !option.longestName().equals("--config")) {
      for (CommandSpec mixin : option.command().mixins().values()) {
        if (mixin.userObject() instanceof ConfigFileOption configFile) {
          return configFile.values.findDefaultValue(option);
        }
      }
    }
    return null;
  }
}
