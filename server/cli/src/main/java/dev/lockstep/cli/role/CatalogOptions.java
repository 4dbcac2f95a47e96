package dev.lockstep.cli.role;

import dev.lockstep.catalogserver.CatalogServerConfig;
import dev.lockstep.catalogserver.MemberAddress;
import dev.lockstep.cli.option.TlsOptions;
import dev.lockstep.common.Zones;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of a catalog member. */
final class CatalogOptions {
  @Mixin final TlsOptions tls = new TlsOptions();

  // Not marked as required, because picocli would then demand them for the subcommands too.
  @Option(names = "--data-directory", paramLabel = "DIR", description = "Required.")
  private @Nullable Path dataDirectory;

  @Option(
      names = "--secret",
      description =
          "Required. Authenticates nodes and members; at least 16 characters. Set it in the"
              + " config file or as LOCKSTEP_SECRET, since other users can read flags.")
  private @Nullable String secret;

  @Option(
      names = "--members",
      paramLabel = "HOST:PORT",
      split = ",",
      defaultValue = "127.0.0.1:2181",
      description =
          "The advertised addresses of all 1, 3 or 5 members, in the same order on each. A member to"
              + " add lists the others and itself. A member"
              + " uses PORT to PORT+3 (default: ${DEFAULT-VALUE}).")
  private List<String> members = List.of();

  @Option(
      names = "--member-index",
      paramLabel = "N",
      description = "The index of this member in --members, from 0 (default: 0).")
  private int memberIndex;

  @Option(
      names = "--listen-host",
      paramLabel = "HOST",
      description = "The address to bind (default: this member's advertised host).")
  private @Nullable String listenHost;

  @Option(
      names = "--zone",
      description =
          "Shared by the processes that can fail together. No zone should have a majority of the members.")
  private String zone = Zones.NONE;

  CatalogServerConfig createConfig() {
    if (dataDirectory == null || secret == null) {
      throw new IllegalArgumentException("--data-directory and --secret are required");
    }
    List<MemberAddress> addresses = members.stream().map(MemberAddress::parse).toList();
    if (memberIndex < 0 || memberIndex >= addresses.size()) {
      throw new IllegalArgumentException(
          "--member-index=%d is not an index into --members=%s".formatted(memberIndex, addresses));
    }
    return new CatalogServerConfig(
        addresses,
        memberIndex,
        listenHost == null ? addresses.get(memberIndex).host() : listenHost,
        dataDirectory,
        secret,
        tls.getTlsFiles(),
        zone);
  }
}
