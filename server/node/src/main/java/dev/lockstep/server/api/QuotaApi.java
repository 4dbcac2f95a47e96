package dev.lockstep.server.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.server.auth.Quota;
import dev.lockstep.server.auth.QuotaStore;
import dev.lockstep.server.http.Exchange;
import dev.lockstep.server.http.Route;
import dev.lockstep.server.json.Json;
import dev.lockstep.server.json.JsonReader;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Management of the limits on tenants and tokens. */
final class QuotaApi {
  private final QuotaStore quotas;

  QuotaApi(QuotaStore quotas) {
    this.quotas = quotas;
  }

  List<Route> getRoutes() {
    return List.of(
        new Route("GET", "/v1/quotas", this::listQuotas),
        new Route("PUT", "/v1/quotas/{subject}", this::setQuota),
        new Route("DELETE", "/v1/quotas/{subject}", this::deleteQuota));
  }

  private void listQuotas(Exchange exchange) throws IOException {
    exchange.sendList("quotas", quotas.listQuotas(exchange.getPrincipal()), QuotaApi::formatQuota);
  }

  private void setQuota(Exchange exchange) throws IOException {
    QuotaFields fields = exchange.parseBody(new QuotaFields()::readFields);
    Quota quota =
        new Quota(exchange.getPathParameter("subject"), fields.cores, fields.concurrentStatements);
    quotas.setQuota(exchange.getPrincipal(), quota);
    exchange.sendJson(formatQuota(quota));
  }

  private void deleteQuota(Exchange exchange) {
    quotas.deleteQuota(exchange.getPrincipal(), exchange.getPathParameter("subject"));
    exchange.sendNoContent();
  }

  private static ObjectNode formatQuota(Quota quota) {
    return Json.createObject()
        .put("subject", quota.subject())
        .put("cores", quota.cores())
        .put("concurrent_statements", quota.concurrentStatements());
  }

  private static final class QuotaFields {
    private @Nullable Double cores;
    private @Nullable Long concurrentStatements;

    QuotaFields readFields(JsonReader reader) throws IOException {
      reader.readObject(
          field -> {
            switch (field) {
              case "cores" -> cores = reader.readDouble();
              case "concurrent_statements" -> concurrentStatements = reader.readNonNegativeLong();
              default -> throw reader.createUnknownFieldError();
            }
          });
      return this;
    }
  }
}
