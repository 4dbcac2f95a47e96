package dev.lockstep.cli.client;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Manages tags. */
@Command(
    name = "tag",
    description = "Name versions. A tagged version stays readable until its tag is deleted.",
    subcommands = {TagCommand.Create.class, TagCommand.ListAll.class, TagCommand.Delete.class})
public final class TagCommand {
  private TagCommand() {}

  private static String getPath(String name) {
    return "/v1/tags/" + ApiClient.encodeSegment(name);
  }

  @Command(name = "create", description = "Tag a version. Default: the latest.")
  static final class Create extends ClientCommand {
    @Parameters(paramLabel = "NAME", description = "The name of the tag.")
    private String name = "";

    @Mixin private final SelectorOptions selector = new SelectorOptions();

    @Override
    void runCommand(ApiClient client) {
      printObject(client.sendOnce("PUT", getPath(name), selector.toJson(), "tag list"));
    }
  }

  @Command(name = "list", description = "List the tags.")
  static final class ListAll extends ClientCommand {
    @Override
    void runCommand(ApiClient client) {
      printObjects(client.get("/v1/tags").path("tags"));
    }
  }

  @Command(name = "delete", description = "Delete a tag, so that its version can expire.")
  static final class Delete extends ClientCommand {
    @Parameters(paramLabel = "NAME", description = "The name of the tag.")
    private String name = "";

    @Override
    void runCommand(ApiClient client) {
      client.sendOnce("DELETE", getPath(name), /* body= */ null, "tag list");
    }
  }
}
