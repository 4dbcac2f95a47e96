package dev.lockstep.server.api;

import dev.lockstep.server.NodeServices;
import dev.lockstep.server.http.Route;
import java.util.List;
import java.util.stream.Stream;

/** All operations of the HTTP API. openapi.yaml, next to this class, describes them. */
public final class HttpApi {
  private HttpApi() {}

  public static List<Route> createRoutes(NodeServices services) {
    return Stream.of(
            new QueryApi(services).getRoutes(),
            new CommitApi(services).getRoutes(),
            new IntentApi(services).getRoutes(),
            new RetentionApi(services).getRoutes(),
            new HistoryApi(services).getRoutes(),
            new BranchApi(services).getRoutes(),
            new BackupApi(services.backups()).getRoutes(),
            new UsageApi(services).getRoutes(),
            ConsoleFiles.createRoutes(),
            new SystemTableApi(services).getRoutes(),
            new MaintenanceApi(services.maintenance(), services.engine(), services.tokens())
                .getRoutes(),
            new TokenApi(services.tokens(), services.snapshots()).getRoutes(),
            new IssuerApi(services.tokens().getIssuers()).getRoutes(),
            new QuotaApi(services.tokens().getQuotas()).getRoutes(),
            new OperationsApi(services).getRoutes())
        .flatMap(List::stream)
        .toList();
  }
}
