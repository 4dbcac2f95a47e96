package dev.lockstep.server.auth;

import com.google.common.collect.Lists;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Entry;
import dev.lockstep.catalog.Operation;
import dev.lockstep.format.Messages;
import dev.lockstep.server.proto.AccessChange;
import dev.lockstep.server.proto.TokenMessage;
import java.util.List;

/** The tokens that formats 1 and 2 kept in the catalog. The first entry of the log imports them. */
final class CatalogTokens {
  private static final String DIRECTORY = "/tokens";
  private static final int DELETES_PER_TRANSACTION = 500;

  private CatalogTokens() {}

  static List<AccessChange> readTokens(Catalog catalog) {
    return catalog.listEntries(DIRECTORY).stream()
        .map(
            entry ->
                Messages.parse(TokenMessage.parser(), entry.value()).toBuilder()
                    .setId(entry.getName()))
        .map(token -> AccessChange.newBuilder().setToken(token).build())
        .toList();
  }

  /** Deletes imported tokens. Those that remain have no effect, and the next start deletes them. */
  static void deleteTokens(Catalog catalog) {
    for (List<Entry> entries :
        Lists.partition(catalog.listEntries(DIRECTORY), DELETES_PER_TRANSACTION)) {
      var _ =
          catalog.transact(
              Lists.transform(
                  entries, entry -> new Operation.Delete(entry.path(), entry.revision())));
    }
  }
}
