package dev.lockstep.cli.option;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.cli.cluster.ClusterFile;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Names the cluster that a client command talks to. */
public final class ConnectionOptions {
  private static final String TOKEN_VARIABLE = "LOCKSTEP_TOKEN";

  @Option(names = "--dir", paramLabel = "D", description = "The directory of a local cluster.")
  private @Nullable Path directory;

  @Option(
      names = "--url",
      paramLabel = "URL",
      split = ",",
      description = "The URLs of nodes. The token is read from " + TOKEN_VARIABLE + ".")
  private List<URI> urls = List.of();

  /** Returns whether the user named a cluster at all. */
  public boolean isPresent() {
    return directory != null || !urls.isEmpty();
  }

  public Optional<Path> getDirectory() {
    return Optional.ofNullable(directory);
  }

  /** Returns the URL of every known node. Some of them may be down. */
  public List<URI> getUrls() {
    checkExactlyOneSource();
    if (directory != null) {
      return ClusterFile.read(directory).getNodeUrls();
    }
    for (URI url : urls) {
      checkArgument(
          url.getHost() != null && String.valueOf(url.getScheme()).matches("https?"),
          "--url '%s' is not of the form http(s)://host:port",
          url);
    }
    return List.copyOf(urls);
  }

  public String getToken() {
    checkExactlyOneSource();
    if (directory != null) {
      return ClusterFile.read(directory).token();
    }
    String token = System.getenv(TOKEN_VARIABLE);
    if (token == null || token.isBlank()) {
      throw new IllegalArgumentException("--url needs the environment variable " + TOKEN_VARIABLE);
    }
    return token.strip();
  }

  public void checkExactlyOneSource() {
    checkArgument((directory == null) != urls.isEmpty(), "give either --dir or --url");
  }
}
