package dev.lockstep.catalogserver;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.InMemoryCatalog;

final class InMemoryCatalogTest extends CatalogContractTest {
  private final InMemoryCatalog data = new InMemoryCatalog();

  @Override
  Catalog openClient() {
    return data.openSession();
  }

  @Override
  void expireSession(Catalog client, String ephemeralPath) {
    ((InMemoryCatalog) client).expireSession();
  }
}
