package dev.lockstep.server.auth;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.server.proto.AccessChange;
import dev.lockstep.server.proto.QuotaMessage;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Limits on a tenant's queries, on each node that executes them. Null is no limit.
 *
 * @param subject a {@link Principal#tenantId}, or {@code issuer:NAME} for each of its tenants
 */
public record Quota(String subject, @Nullable Double cores, @Nullable Long concurrentStatements) {
  private static final int MAX_SUBJECT_LENGTH = 1_000;
  private static final double MIN_CORES = 0.001;
  private static final double MAX_CORES = 10_000;
  private static final Pattern SUBJECT_PATTERN =
      Pattern.compile("(tenant|issuer|token):.+|principal:" + Grants.PRINCIPAL_PATTERN.pattern());

  static Quota fromMessage(QuotaMessage message) {
    return new Quota(
        message.getSubject(),
        message.hasCores() ? message.getCores() : null,
        message.hasConcurrentStatements() ? message.getConcurrentStatements() : null);
  }

  AccessChange toChange() {
    QuotaMessage.Builder message = QuotaMessage.newBuilder().setSubject(subject);
    if (cores != null) {
      message.setCores(cores);
    }
    if (concurrentStatements != null) {
      message.setConcurrentStatements(concurrentStatements);
    }
    return AccessChange.newBuilder().setQuota(message).build();
  }

  void checkValid() {
    checkRequest(
        subject.length() <= MAX_SUBJECT_LENGTH && SUBJECT_PATTERN.matcher(subject).matches(),
        "subject must be 'tenant:ID', 'issuer:NAME', 'issuer:NAME tenant:ID', 'principal:NAME' or 'token:ID', of at most %d characters"
            .formatted(MAX_SUBJECT_LENGTH));
    checkRequest(
        cores != null || concurrentStatements != null,
        "a quota needs cores, concurrent_statements or both");
    checkRequest(
        cores == null || (cores >= MIN_CORES && cores <= MAX_CORES),
        "cores=%s must lie between %s and %s".formatted(cores, MIN_CORES, MAX_CORES));
    checkRequest(
        concurrentStatements == null || concurrentStatements > 0,
        "concurrent_statements=%s must be positive".formatted(concurrentStatements));
  }

  static void checkRequest(boolean isValid, String message) {
    if (!isValid) {
      throw new LockstepException(ErrorCode.INVALID_REQUEST, message);
    }
  }
}
