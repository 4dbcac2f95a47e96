package dev.lockstep.cli.option;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Joiner;
import dev.lockstep.storage.StoreLocation;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that make a local cluster use an existing object store. */
public final class ExternalStoreOptions {
  @Option(
      names = "--store",
      paramLabel = "s3://BUCKET/PREFIX",
      description =
          "Use this external store instead of store processes. Credentials come from the AWS"
              + " environment variables or profile.")
  private @Nullable String externalStore;

  @Option(
      names = "--store-endpoints",
      paramLabel = "URL",
      split = ",",
      description = "The endpoints of an external store other than AWS.")
  private List<URI> storeEndpoints = List.of();

  public boolean isPresent() {
    return externalStore != null;
  }

  /** Returns the options of {@code lockstep node} that select the store; none if it is absent. */
  public Map<String, String> toNodeOptions() {
    Map<String, String> nodeOptions = new HashMap<>();
    if (externalStore != null) {
      nodeOptions.put("store", StoreLocation.parse(externalStore).toString());
    }
    if (!storeEndpoints.isEmpty()) {
      checkArgument(externalStore != null, "--store-endpoints needs --store");
      nodeOptions.put("store-endpoints", Joiner.on(',').join(storeEndpoints));
    }
    return nodeOptions;
  }
}
