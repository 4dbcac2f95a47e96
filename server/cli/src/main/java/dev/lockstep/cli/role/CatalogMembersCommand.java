package dev.lockstep.cli.role;

import com.google.common.base.Ascii;
import dev.lockstep.catalog.zookeeper.ZooKeeperCatalogConfig;
import dev.lockstep.catalogserver.CatalogMembers;
import dev.lockstep.catalogserver.CatalogMembers.MemberInfo;
import dev.lockstep.catalogserver.CatalogServerConfig;
import dev.lockstep.catalogserver.MemberAddress;
import dev.lockstep.cli.option.ConfigFileOption;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code lockstep catalog-members}. */
@Command(
    name = "catalog-members",
    description =
        "List, add or remove members of the running catalog. Give it the --config of any member."
            + " Additions come first. If it is interrupted, run it again.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class CatalogMembersCommand implements Callable<Integer> {
  @Spec private CommandSpec command;
  @Mixin final ConfigFileOption configFile = new ConfigFileOption();
  @Mixin final CatalogOptions options = new CatalogOptions();

  @Option(
      names = "--add",
      paramLabel = "HOST:PORT",
      split = ",",
      description = "The advertised address of a running catalog process.")
  private List<String> addedAddresses = List.of();

  @Option(
      names = "--remove",
      paramLabel = "HOST:PORT",
      split = ",",
      description = "A member, which may be down. If it runs, stop it only after the change.")
  private List<String> removedAddresses = List.of();

  @Option(
      names = "--chroot",
      description = "The warehouse whose witnesses a change waits for (default: ${DEFAULT-VALUE}).")
  private String chroot = ZooKeeperCatalogConfig.DEFAULT_CHROOT;

  @Override
  public Integer call() throws IOException {
    CatalogServerConfig config = options.createConfig();
    List<MemberAddress> added = addedAddresses.stream().map(MemberAddress::parse).toList();
    List<MemberAddress> removed = removedAddresses.stream().map(MemberAddress::parse).toList();
    try (CatalogMembers members =
        new CatalogMembers(config.createClientConfig(config.members(), chroot))) {
      members.changeMembers(added, removed);
      printMembers(members.listMembers(), config.members());
    }
    return ExitCode.OK;
  }

  private void printMembers(List<MemberInfo> members, List<MemberAddress> configuredAddresses) {
    PrintWriter output = command.commandLine().getOut();
    for (MemberInfo member : members) {
      output.printf(
          "%s%s: %s%n",
          member.address(),
          member.zone().isEmpty() ? "" : " in " + member.zone(),
          Ascii.toLowerCase(member.role().name()));
    }
    members.stream()
        .map(MemberInfo::zone)
        .filter(zone -> !zone.isEmpty())
        .distinct()
        .filter(
            zone ->
                2 * members.stream().filter(member -> member.zone().equals(zone)).count()
                    >= members.size())
        .forEach(zone -> output.printf("Without zone=%s, the catalog has no quorum.%n", zone));
    List<MemberAddress> addresses = members.stream().map(MemberInfo::address).toList();
    if (!addresses.equals(configuredAddresses)) {
      output.printf(
          "Before their next start, give all members and nodes the list %s.%n",
          addresses.stream().map(MemberAddress::toString).collect(Collectors.joining(",")));
    }
    output.flush();
  }
}
