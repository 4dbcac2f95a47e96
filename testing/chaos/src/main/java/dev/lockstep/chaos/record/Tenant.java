package dev.lockstep.chaos.record;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.chaos.model.Filter;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The clients of a token with claims.
 *
 * @param policy the rows that {@link #POLICY_SQL} allows for those claims
 */
record Tenant(Filter policy, ApiClient api, PostgresClient postgres) implements AutoCloseable {
  static final String POLICY_SQL =
      "bucket >= lockstep_claim('min_bucket') AND bucket <= lockstep_claim('max_bucket')";

  static Tenant createTenant(
      Session session, List<String> datasets, Filter policy, RandomGenerator random) {
    ObjectNode body = Requests.createObject().put("name", session.generateName());
    datasets.forEach(body.putArray("read")::add);
    body.putObject("claims")
        .put("min_bucket", Long.toString(policy.min()))
        .put("max_bucket", Long.toString(policy.max()));
    Response response =
        session.retryUntil(
            random,
            () -> session.sendRequest(random, "POST", "/v1/tokens", null, body),
            result -> !result.call().isRetryable());
    if (!response.call().isSuccess()) {
      throw new LockstepException(
          ErrorCode.UNAVAILABLE, "cannot create a tenant token: " + response.call());
    }
    String token = response.body().required("token").asText();
    return new Tenant(policy, session.createApiClient(token), new PostgresClient(session, token));
  }

  @Override
  public void close() {
    api.close();
    postgres.close();
  }
}
