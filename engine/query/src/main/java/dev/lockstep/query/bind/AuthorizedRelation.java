package dev.lockstep.query.bind;

import dev.lockstep.format.schema.ViewSignature;
import org.jspecify.annotations.Nullable;

/** A table or view that {@link RelationResolver} lets a statement read. */
sealed interface AuthorizedRelation permits AuthorizedTable, AuthorizedRelation.View {
  /** A view, whose own names are resolved with the reader's rights. */
  record View(String sql, @Nullable ViewSignature signature) implements AuthorizedRelation {}
}
