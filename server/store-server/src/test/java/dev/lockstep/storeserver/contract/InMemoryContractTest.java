package dev.lockstep.storeserver.contract;

import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectStore;

class InMemoryContractTest extends ObjectStoreContract {
  private final InMemoryObjectStore memory = new InMemoryObjectStore();

  @Override
  ObjectStore openStore() {
    return memory;
  }

  @Override
  String createForeignObject(byte[] content) {
    String key = "s3://foreign/file.parquet";
    memory.overwriteObject(key, content);
    return key;
  }
}
