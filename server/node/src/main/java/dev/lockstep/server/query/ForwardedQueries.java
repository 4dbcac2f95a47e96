package dev.lockstep.server.query;

import static java.util.stream.Collectors.toMap;

import com.google.common.base.Strings;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.query.ValueCodec;
import dev.lockstep.server.auth.Grants;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.proto.DatasetState;
import dev.lockstep.server.proto.ExpectedSchema;
import dev.lockstep.server.proto.ForwardedCaller;
import dev.lockstep.server.proto.ForwardedQuery;
import dev.lockstep.server.proto.ForwardedStatement;
import dev.lockstep.server.service.Admission;
import java.time.Duration;
import java.time.Instant;
import org.slf4j.MDC;

/** Converts a request and its caller to and from the message that forwards them. */
final class ForwardedQueries {
  private static final Parser<ForwardedCaller> CALLER_PARSER =
      DiscardUnknownFieldsParser.wrap(ForwardedCaller.parser());

  private ForwardedQueries() {}

  static ForwardedQuery encodeQuery(Principal principal, QueryRequest request) {
    ForwardedQuery.Builder query =
        ForwardedQuery.newBuilder()
            .setRequestId(Strings.nullToEmpty(MDC.get(Admission.REQUEST_ID_KEY)))
            .setFormat(request.format())
            .setTokenId(principal.tokenId())
            .setGrants(principal.grants().toMessage());
    for (SqlStatement statement : request.statements()) {
      query.addStatements(
          ForwardedStatement.newBuilder()
              .setSql(statement.sql())
              .setParameters(ValueCodec.encodeValues(statement.parameters())));
    }
    request
        .expectedSchemas()
        .fingerprints()
        .forEach(
            (name, fingerprint) ->
                query.addExpectedSchemas(
                    ExpectedSchema.newBuilder()
                        .setDataset(name.dataset())
                        .setName(name.name())
                        .setFingerprint(fingerprint)));
    if (request.defaultDataset() != null) {
      query.setDefaultDataset(request.defaultDataset());
    }
    if (request.timeout() != null) {
      query.setTimeoutMillis(request.timeout().toMillis());
    }
    if (request.now() != null) {
      query.setNow(request.now().toString());
    }
    return switch (request.source()) {
      case ReadSource.Selected(VersionSelector selector) -> encodeSelector(selector, query).build();
      case ReadSource.Leased(long version, NodeRef root, _) ->
          query.setVersion(version).addAllLeasedRoot(NodeRef.encode(root)).build();
      case ReadSource.Uncommitted _ ->
          throw new IllegalArgumentException("uncommitted writes cannot be forwarded");
    };
  }

  static DatasetState encodeDataset(Dataset dataset) {
    return DatasetState.newBuilder()
        .setName(dataset.name())
        .addAllRelations(NodeRef.encode(dataset.relations()))
        .build();
  }

  static Dataset decodeDataset(DatasetState dataset) {
    return new Dataset(dataset.getName(), NodeRef.decode(dataset.getRelationsList()));
  }

  static Principal decodePrincipal(ForwardedQuery query) {
    return new Principal(query.getTokenId(), Grants.fromMessage(query.getGrants()));
  }

  /** Skips the statements of {@code encodedQuery}, so an event loop may call it. */
  static Principal decodePrincipal(byte[] encodedQuery) {
    try {
      ForwardedCaller caller = CALLER_PARSER.parseFrom(encodedQuery);
      return new Principal(caller.getTokenId(), Grants.fromMessage(caller.getGrants()));
    } catch (InvalidProtocolBufferException e) {
      throw new LockstepException(ErrorCode.INTERNAL, "malformed forwarded query", e);
    }
  }

  static QueryRequest decodeRequest(ForwardedQuery query) {
    NodeRef root = NodeRef.decode(query.getLeasedRootList());
    return new QueryRequest(
        query.getStatementsList().stream()
            .map(
                statement ->
                    SqlStatement.of(
                        statement.getSql(), ValueCodec.decodeValues(statement.getParameters())))
            .toList(),
        root == null
            ? new ReadSource.Selected(decodeSelector(query))
            : new ReadSource.Leased(query.getVersion(), root, null),
        query.getFormat(),
        query.hasDefaultDataset() ? query.getDefaultDataset() : null,
        query.hasTimeoutMillis() ? Duration.ofMillis(query.getTimeoutMillis()) : null,
        new ExpectedSchemas(
            query.getExpectedSchemasList().stream()
                .collect(
                    toMap(
                        schema -> new TableName(schema.getDataset(), schema.getName()),
                        ExpectedSchema::getFingerprint))),
        query.hasNow() ? Instant.parse(query.getNow()) : null);
  }

  private static ForwardedQuery.Builder encodeSelector(
      VersionSelector selector, ForwardedQuery.Builder query) {
    return switch (selector) {
      case VersionSelector.Latest _ -> query;
      case VersionSelector.AtLeast(long version) -> query.setMinVersion(version);
      case VersionSelector.Exact(long version) -> query.setVersion(version);
      case VersionSelector.Pinned(String pin) -> query.setPin(pin);
      case VersionSelector.Tagged(String tag) -> query.setTag(tag);
      case VersionSelector.AsOf(Instant time) -> query.setTimestamp(time.toString());
    };
  }

  private static VersionSelector decodeSelector(ForwardedQuery query) {
    return switch (query.getSelectorCase()) {
      case SELECTOR_NOT_SET -> new VersionSelector.Latest();
      case MIN_VERSION -> new VersionSelector.AtLeast(query.getMinVersion());
      case VERSION -> new VersionSelector.Exact(query.getVersion());
      case PIN -> new VersionSelector.Pinned(query.getPin());
      case TAG -> new VersionSelector.Tagged(query.getTag());
      case TIMESTAMP -> new VersionSelector.AsOf(Instant.parse(query.getTimestamp()));
    };
  }
}
