package dev.lockstep.iceberg.importer;

import static java.util.Objects.requireNonNull;

import dev.lockstep.format.schema.TableName;
import dev.lockstep.server.NodeServices;
import dev.lockstep.server.api.TaskResponses;
import dev.lockstep.server.http.ApiException;
import dev.lockstep.server.http.Exchange;
import dev.lockstep.server.http.Route;
import dev.lockstep.server.http.RouteGroup;
import dev.lockstep.server.json.JsonReader;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code POST /v1/imports}, which streams its progress. */
public final class ImportApi {
  private static final String PATH = "/v1/imports";

  private static final class Fields {
    @Nullable TableName table;
    @Nullable String metadataUri;
    boolean mayCreate;
  }

  private ImportApi() {}

  /** Also lets this node take the batches of other nodes' imports. */
  public static RouteGroup createRouteGroup(NodeServices services) {
    ImportWorker worker = new ImportWorker(services.transactions(), services.backends().store());
    services.tasks().registerHandler(ImportWorker.IMPORT_BATCH, worker::importBatch);
    return new RouteGroup(
        PATH,
        List.of(new Route("POST", PATH, exchange -> runImport(exchange, services))),
        error -> ApiException.formatError(error.getCode(), error.getMessage()));
  }

  private static void runImport(Exchange exchange, NodeServices services) throws IOException {
    Fields fields = exchange.parseBody(ImportApi::readFields);
    ImportJob job =
        new ImportJob(
            services,
            exchange.getPrincipal().getDatasetRights(),
            requireNonNull(fields.table),
            requireNonNull(fields.metadataUri));
    job.checkTarget(fields.mayCreate);
    TaskResponses.streamTask(exchange, progress -> job.run(progress::accept));
  }

  private static Fields readFields(JsonReader reader) throws IOException {
    Fields fields = new Fields();
    reader.readObject(
        name -> {
          switch (name) {
            case "table" -> fields.table = TableName.parse(reader.readString());
            case "iceberg" -> fields.metadataUri = reader.readString();
            case "create" -> fields.mayCreate = reader.readBoolean();
            default -> throw reader.createUnknownFieldError();
          }
        });
    var _ = reader.requireField(fields.table, "table");
    var _ = reader.requireField(fields.metadataUri, "iceberg");
    return fields;
  }
}
