package dev.lockstep.format.root;

import com.google.protobuf.ByteString;
import dev.lockstep.format.Messages;
import dev.lockstep.format.pack.NodeCodec;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.proto.RootProtos;
import dev.lockstep.format.schema.ViewSignature;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The stored form of a {@link Relation}. */
final class RelationCodec implements NodeCodec<Relation> {
  @Override
  public ByteString encode(Relation relation, List<NodeRef> children) {
    var proto = RootProtos.Relation.newBuilder().setName(relation.name());
    switch (relation) {
      case Relation.TableLink table -> children.add(table.manifest());
      case Relation.Policies(long tableId, var conditionsByName, var predecessors) ->
          proto
              .getPoliciesBuilder()
              .setTableId(tableId)
              .addAllNames(conditionsByName.keySet())
              .addAllConditions(conditionsByName.values())
              .addAllPredecessors(predecessors.stream().map(Predecessor::toProto).toList());
      case Relation.Position position -> proto.setPosition(position.value());
      case Relation.View view -> {
        proto
            .setViewSql(view.sql())
            .addAllViewMaxLengths(view.maxLengths())
            .setViewPostgresTemplate(view.postgresTemplate())
            .setViewBaseTable(view.baseTable());
        if (view.signature() != null) {
          proto.setViewSignature(view.signature().toProto());
        }
      }
    }
    return proto.build().toByteString();
  }

  @Override
  public Relation decode(ByteString payload, Iterator<NodeRef> children) {
    var proto = Messages.parse(RootProtos.Relation.parser(), payload);
    if (proto.hasPosition()) {
      return new Relation.Position(proto.getName(), proto.getPosition());
    }
    if (proto.hasPolicies()) {
      var policies = proto.getPolicies();
      return new Relation.Policies(
          policies.getTableId(),
          IntStream.range(0, policies.getNamesCount())
              .boxed()
              .collect(Collectors.toMap(policies::getNames, policies::getConditions)),
          policies.getPredecessorsList().stream().map(Predecessor::fromProto).toList());
    }
    return proto.hasViewSql()
        ? new Relation.View(
            proto.getName(),
            proto.getViewSql(),
            proto.getViewMaxLengthsList(),
            proto.getViewPostgresTemplate(),
            proto.getViewBaseTable(),
            proto.hasViewSignature() ? ViewSignature.fromProto(proto.getViewSignature()) : null)
        : new Relation.TableLink(proto.getName(), children.next());
  }
}
