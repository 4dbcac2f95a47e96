package dev.lockstep.cli;

import dev.lockstep.cli.client.BackupCommand;
import dev.lockstep.cli.client.BranchCommand;
import dev.lockstep.cli.client.CancelCommand;
import dev.lockstep.cli.client.CommitCommand;
import dev.lockstep.cli.client.DatasetsCommand;
import dev.lockstep.cli.client.DiffCommand;
import dev.lockstep.cli.client.DumpCommand;
import dev.lockstep.cli.client.GcCommand;
import dev.lockstep.cli.client.ImportCommand;
import dev.lockstep.cli.client.IntentsCommand;
import dev.lockstep.cli.client.IssuerCommand;
import dev.lockstep.cli.client.LogCommand;
import dev.lockstep.cli.client.PinsCommand;
import dev.lockstep.cli.client.PositionCommand;
import dev.lockstep.cli.client.QueriesCommand;
import dev.lockstep.cli.client.QuotaCommand;
import dev.lockstep.cli.client.RestoreCommand;
import dev.lockstep.cli.client.RetentionCommand;
import dev.lockstep.cli.client.SqlCommand;
import dev.lockstep.cli.client.TablesCommand;
import dev.lockstep.cli.client.TagCommand;
import dev.lockstep.cli.client.TokenCommand;
import dev.lockstep.cli.client.VerifyCommand;
import dev.lockstep.cli.cluster.ClusterCommand;
import dev.lockstep.cli.cluster.PrepareCommand;
import dev.lockstep.cli.option.ConfigFileOption;
import dev.lockstep.cli.option.DurationConverter;
import dev.lockstep.cli.role.CatalogCommand;
import dev.lockstep.cli.role.CatalogMembersCommand;
import dev.lockstep.cli.role.NodeCommand;
import dev.lockstep.cli.role.StoreCommand;
import dev.lockstep.cli.role.StoreMembersCommand;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.TimeSlices;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.ServiceLoader;
import java.util.Set;
import org.slf4j.bridge.SLF4JBridgeHandler;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** The {@code lockstep} command. Exits with 0 on success, 1 on failure and 2 on wrong usage. */
@Command(
    name = "lockstep",
    description = "Keeps many tables in object storage and changes them as one versioned unit.",
    synopsisSubcommandLabel = "COMMAND")
public final class LockstepCommand {
  /** In the order of the help text, where they follow the plug-ins. */
  private static final List<Class<?>> SUBCOMMANDS =
      List.of(

          // Clients
          SqlCommand.class,
          CommitCommand.class,
          ImportCommand.class,
          LogCommand.class,
          DiffCommand.class,
          RestoreCommand.class,
          TagCommand.class,
          BranchCommand.class,
          PositionCommand.class,
          RetentionCommand.class,
          TokenCommand.class,
          IssuerCommand.class,
          QuotaCommand.class,
          TablesCommand.class,
          DumpCommand.class,
          DatasetsCommand.class,
          PinsCommand.class,
          QueriesCommand.class,
          CancelCommand.class,
          IntentsCommand.class,
          GcCommand.class,
          VerifyCommand.class,
          BackupCommand.class,
          // Clusters and servers
          ClusterCommand.class,
          NodeCommand.class,
          CatalogCommand.class,
          StoreCommand.class,
          StoreMembersCommand.class,
          CatalogMembersCommand.class,
          PrepareCommand.class);

  private LockstepCommand() {}

  public static void main(String[] arguments) {
    if (arguments.length > 0 && Set.of("node", "catalog", "bench").contains(arguments[0])) {
      TimeSlices.requestInheritedShortSlice();
    }
    SLF4JBridgeHandler.removeHandlersForRootLogger();
    SLF4JBridgeHandler.install();
    // Picocli takes most of a second to inspect all commands.
    List<Class<?>> named =
        SUBCOMMANDS.stream()
            .filter(
                type ->
                    arguments.length > 0
                        && Objects.requireNonNull(type.getAnnotation(Command.class))
                            .name()
                            .equals(arguments[0]))
            .toList();
    System.exit(
        (named.isEmpty() ? createCommandLine() : createCommandLine(named)).execute(arguments));
  }

  /** Returns the parser with all subcommands. Tests can redirect its output. */
  public static CommandLine createCommandLine() {
    List<Class<?>> subcommands = new ArrayList<>();
    ServiceLoader.load(CommandPlugin.class).stream()
        .forEach(plugin -> subcommands.add(plugin.type()));
    subcommands.addAll(SUBCOMMANDS);
    return createCommandLine(subcommands);
  }

  private static CommandLine createCommandLine(List<Class<?>> subcommands) {
    CommandLine commandLine = new CommandLine(new LockstepCommand());
    subcommands.forEach(commandLine::addSubcommand);
    addHelpOptions(commandLine);
    String version =
        Objects.requireNonNull(LockstepCommand.class.getPackage()).getImplementationVersion();
    commandLine
        .getCommandSpec()
        .version("lockstep " + Objects.requireNonNullElse(version, "(unpackaged)"))
        .addOption(
            OptionSpec.builder("--version")
                .versionHelp(true)
                .description("Print the version.")
                .build());
    return commandLine
        .registerConverter(Duration.class, new DurationConverter())
        .setDefaultValueProvider(ConfigFileOption::findDefaultValue)
        .setCaseInsensitiveEnumValuesAllowed(true)
        // An argument that starts with '@' is the user's text, not a file to expand.
        .setExpandAtFiles(false)
        .setUsageHelpAutoWidth(true)
        .setExecutionStrategy(LockstepCommand::executeCommand)
        .setParameterExceptionHandler((error, _) -> reportUsageError(error))
        .setExecutionExceptionHandler((error, command, _) -> reportFailure(error, command));
  }

  private static int executeCommand(ParseResult parseResult) {
    CommandLine command = parseResult.asCommandLineList().getLast();
    // The JVM replaces the bytes of an argument that it cannot decode.
    if (parseResult.originalArgs().stream().anyMatch(argument -> argument.contains("\uFFFD"))) {
      throw new ParameterException(
          command, "An argument is not valid UTF-8, or contains the replacement character U+FFFD.");
    }
    int exitCode = new CommandLine.RunLast().execute(parseResult);
    // Both streams swallow an IOException.
    if (command.getOut().checkError() || System.out.checkError()) {
      command
          .getErr()
          .println(
              "error: cannot write to standard output; the command's changes remain in effect");
      return ExitCode.SOFTWARE;
    }
    return exitCode;
  }

  private static void addHelpOptions(CommandLine command) {
    if (command.getCommandSpec().findOption("--help") == null) {
      command
          .getCommandSpec()
          .addOption(
              OptionSpec.builder("-h", "--help")
                  .usageHelp(true)
                  .description("Print this help.")
                  .build());
    }
    command.getSubcommands().values().forEach(LockstepCommand::addHelpOptions);
  }

  private static int reportUsageError(ParameterException error) {
    CommandLine command = error.getCommandLine();
    command.getErr().println("error: " + error.getMessage());
    if (!command.getSubcommands().isEmpty() && !(error instanceof UnmatchedArgumentException)) {
      command.usage(command.getErr());
    } else if (!UnmatchedArgumentException.printSuggestions(error, command.getErr())) {
      command.getErr().printf("See '%s --help'.%n", command.getCommandSpec().qualifiedName());
    }
    return ExitCode.USAGE;
  }

  /** Prints one line for an error that the user can correct, and a stack trace for a defect. */
  private static int reportFailure(Exception error, CommandLine command) throws Exception {
    String message =
        switch (error) {
          case LockstepException e -> e.getCode() + ": " + e.getMessage();
          case IllegalArgumentException e -> e.getMessage();
          case UncheckedIOException e -> String.valueOf(e.getCause());
          case CharacterCodingException _ -> "the input is not valid UTF-8; save it as UTF-8";
          case IOException e -> e.toString();
          default -> throw error;
        };
    command.getErr().println("error: " + message);
    return ExitCode.SOFTWARE;
  }
}
