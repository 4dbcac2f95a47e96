package dev.lockstep.server.api;

import static java.util.Objects.requireNonNullElse;

import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.server.json.JsonReader;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Collects the version selector among the fields of a request. */
final class SelectorFields {
  private @Nullable VersionSelector selector;

  /** Reads an object that holds at most a selector. */
  static VersionSelector readSelector(JsonReader reader) throws IOException {
    SelectorFields fields = new SelectorFields();
    reader.readObject(name -> fields.readField(name, reader));
    return fields.getSelector();
  }

  /** Reads the field {@code name}, which must be a selector and the only one. */
  void readField(String name, JsonReader reader) throws IOException {
    VersionSelector value =
        switch (name) {
          case "min_version" -> new VersionSelector.AtLeast(reader.readNonNegativeLong());
          case "version" -> new VersionSelector.Exact(reader.readNonNegativeLong());
          case "pin" -> new VersionSelector.Pinned(reader.readString());
          case "tag" -> new VersionSelector.Tagged(reader.readString());
          case "timestamp" -> new VersionSelector.AsOf(reader.readTimestamp());
          default -> throw reader.createUnknownFieldError();
        };
    if (selector != null) {
      throw reader.createError("is a second version selector; give at most one");
    }
    selector = value;
  }

  boolean isPresent() {
    return selector != null;
  }

  VersionSelector getSelector() {
    return requireNonNullElse(selector, new VersionSelector.Latest());
  }
}
