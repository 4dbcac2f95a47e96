package dev.lockstep.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Manages stream positions. */
@Command(
    name = "position",
    description = "List or change how far streams have been committed.",
    subcommands = {
      PositionCommand.ListAll.class,
      PositionCommand.SetPosition.class,
      PositionCommand.Delete.class
    })
public final class PositionCommand {
  private PositionCommand() {}

  private static JsonNode listPositions(ApiClient client, String dataset) {
    return client
        .get(
            ApiClient.appendQuery(
                "/v1/positions", ApiClient.JSON.createObjectNode().put("dataset", dataset)))
        .path("positions");
  }

  @Command(name = "list", description = "List the positions of a dataset.")
  static final class ListAll extends ClientCommand {
    @Parameters(paramLabel = "DATASET", description = "The dataset.")
    private String dataset = "";

    @Override
    void runCommand(ApiClient client) {
      printObjects(listPositions(client, dataset));
    }
  }

  /** Changes a position from its current value. */
  abstract static class ChangeCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "DATASET", description = "The dataset.")
    private String dataset = "";

    @Parameters(index = "1", paramLabel = "STREAM", description = "The stream.")
    private String stream = "";

    final void commitOperation(ApiClient client, ObjectNode operation) {
      operation.put("dataset", dataset).put("stream", stream);
      for (JsonNode position : listPositions(client, dataset)) {
        if (position.required("stream").asText().equals(stream)) {
          operation.set("expected", position.required("position"));
        }
      }
      if (!operation.has("expected") && !operation.has("next")) {
        throw new LockstepException(
            ErrorCode.INVALID_REQUEST,
            "dataset '%s' has no stream '%s'".formatted(dataset, stream));
      }
      CommitOptions commit = new CommitOptions();
      ObjectNode request = commit.createRequest();
      request.putArray("operations").add(operation);
      printCommit(commit.sendRequest(client, request));
    }
  }

  @Command(
      name = "set",
      description = "Make consumers continue at another position. Rows stay as they are.")
  static final class SetPosition extends ChangeCommand {
    @Parameters(index = "2", paramLabel = "POSITION", description = "The new position.")
    private long position;

    @Override
    void runCommand(ApiClient client) {
      commitOperation(
          client, ApiClient.JSON.createObjectNode().put("op", "advance").put("next", position));
    }
  }

  @Command(name = "delete", description = "Delete a position, so that the stream counts as new.")
  static final class Delete extends ChangeCommand {
    @Override
    void runCommand(ApiClient client) {
      commitOperation(client, ApiClient.JSON.createObjectNode().put("op", "delete_position"));
    }
  }
}
