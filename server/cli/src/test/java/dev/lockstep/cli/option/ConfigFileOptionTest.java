package dev.lockstep.cli.option;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.cli.LockstepCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine.Model.CommandSpec;

final class ConfigFileOptionTest {
  @TempDir Path directory;

  @Test
  void suppliesRequiredOptionsVerbatimAndYieldsToFlags() throws IOException {
    CommandSpec command =
        parseStoreCommand(
            "data-directory = /data \nsecret-access-key=a${user.name}$$b\nport=1\nprofile=s3");

    assertThat(command.findOption("data-directory").<Path>getValue()).isEqualTo(Path.of("/data"));
    assertThat(command.findOption("secret-access-key").<String>getValue())
        .isEqualTo("a${user.name}$$b");
    assertThat(command.findOption("profile").<String>getValue()).isEqualTo("s3");
    assertThat(command.findOption("port").<Integer>getValue()).isEqualTo(2);
    assertThat(command.findOption("listen-host").<String>getValue()).isEqualTo("127.0.0.1");
  }

  @Test
  void ignoresByteOrderMark() throws IOException {
    CommandSpec command = parseStoreCommand("\uFEFFdata-directory=/data\nsecret-access-key=a");

    assertThat(command.findOption("data-directory").<Path>getValue()).isEqualTo(Path.of("/data"));
  }

  @Test
  void namesUnknownKeysAndMissingOptions() {
    assertThatThrownBy(() -> parseStoreCommand("prot=1")).hasMessageContaining("key 'prot'");
    assertThatThrownBy(() -> parseStoreCommand("data-directory=/data"))
        .hasMessageContaining("--secret-access-key");
  }

  private CommandSpec parseStoreCommand(String config) throws IOException {
    Path file = Files.writeString(directory.resolve("store.properties"), config);
    return LockstepCommand.createCommandLine()
        .parseArgs("store", "--port", "2", "--config", file.toString())
        .subcommand()
        .commandSpec();
  }
}
