package dev.lockstep.server.api;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Strings;
import dev.lockstep.maintenance.backup.BackupService;
import dev.lockstep.maintenance.proto.BackupSchedule;
import dev.lockstep.server.http.Exchange;
import dev.lockstep.server.http.Route;
import dev.lockstep.server.json.Json;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Backups and their schedule, for admins. */
final class BackupApi {
  private static final String SCHEDULE_PATH = "/v1/backups/schedule";

  /** A request body: {@code uri}, the required {@code durationNames}, and optional numbers. */
  private static final class Fields {
    private String uri = "";
    private final Map<String, Long> durations = new HashMap<>();
    private final Map<String, Long> optionalValues = new HashMap<>();

    static Fields parseBody(Exchange exchange, String... durationNames) {
      return parseBody(exchange, List.of(), durationNames);
    }

    static Fields parseBody(
        Exchange exchange, List<String> optionalNames, String... durationNames) {
      exchange.getPrincipal().grants().checkAdmin();
      return exchange.parseBody(
          reader -> {
            Fields fields = new Fields();
            reader.readObject(
                name -> {
                  if (name.equals("uri")) {
                    fields.uri = reader.readString();
                  } else if (List.of(durationNames).contains(name)) {
                    fields.durations.put(name, reader.readNonNegativeLong());
                  } else if (optionalNames.contains(name)) {
                    fields.optionalValues.put(name, reader.readNonNegativeLong());
                  } else {
                    throw reader.createUnknownFieldError();
                  }
                });
            fields.uri = reader.requireField(Strings.emptyToNull(fields.uri), "uri");
            for (String name : durationNames) {
              var _ = reader.requireField(fields.durations.get(name), name);
            }
            return fields;
          });
    }

    long getMillis(String name) {
      return requireNonNull(durations.get(name));
    }
  }

  private final BackupService backups;

  BackupApi(BackupService backups) {
    this.backups = backups;
  }

  List<Route> getRoutes() {
    return List.of(
        new Route("POST", "/v1/backups", this::createBackup),
        new Route("GET", "/v1/backups", this::listBackups),
        new Route("POST", "/v1/backups/verify", this::verifyBackups),
        new Route("POST", "/v1/backups/prune", this::pruneBackups),
        new Route("GET", SCHEDULE_PATH, this::getSchedule),
        new Route("PUT", SCHEDULE_PATH, this::setSchedule),
        new Route("DELETE", SCHEDULE_PATH, this::deleteSchedule));
  }

  private void createBackup(Exchange exchange) throws IOException {
    String uri = Fields.parseBody(exchange).uri;
    TaskResponses.runTask(exchange, progress -> backups.createBackup(uri, progress::accept));
  }

  private void listBackups(Exchange exchange) throws IOException {
    exchange.getPrincipal().grants().checkAdmin();
    exchange.sendList(
        "backups",
        backups.listBackups(exchange.findQueryParameter("uri").orElse("")),
        backup ->
            Json.createObject()
                .put("version", backup.getVersion())
                .put("created_at", Instant.ofEpochMilli(backup.getCreatedAtMillis()).toString())
                .put("id", backup.getId()));
  }

  private void verifyBackups(Exchange exchange) throws IOException {
    String uri = Fields.parseBody(exchange).uri;
    TaskResponses.runTask(exchange, progress -> backups.verifyBackups(uri, progress::accept));
  }

  private void pruneBackups(Exchange exchange) throws IOException {
    Fields fields = Fields.parseBody(exchange, List.of("max_backup_id"), "keep_ms");
    long maxBackupId = fields.optionalValues.getOrDefault("max_backup_id", Long.MAX_VALUE);
    TaskResponses.runTask(
        exchange,
        _ ->
            backups.pruneBackups(
                fields.uri, Duration.ofMillis(fields.getMillis("keep_ms")), maxBackupId));
  }

  private void getSchedule(Exchange exchange) throws IOException {
    exchange.getPrincipal().grants().checkAdmin();
    ObjectNode body = Json.createObject();
    backups
        .findSchedule()
        .ifPresent(
            schedule ->
                body.put("uri", schedule.getUri())
                    .put("interval_ms", schedule.getIntervalMillis())
                    .put("keep_ms", schedule.getKeepMillis()));
    exchange.sendJson(body);
  }

  private void setSchedule(Exchange exchange) throws IOException {
    Fields fields = Fields.parseBody(exchange, "interval_ms", "keep_ms");
    backups.setSchedule(
        BackupSchedule.newBuilder()
            .setUri(fields.uri)
            .setIntervalMillis(fields.getMillis("interval_ms"))
            .setKeepMillis(fields.getMillis("keep_ms"))
            .build());
    getSchedule(exchange);
  }

  private void deleteSchedule(Exchange exchange) {
    exchange.getPrincipal().grants().checkAdmin();
    backups.deleteSchedule();
    exchange.sendNoContent();
  }
}
