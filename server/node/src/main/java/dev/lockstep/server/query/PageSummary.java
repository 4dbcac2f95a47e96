package dev.lockstep.server.query;

import java.net.URI;
import java.time.Duration;
import java.util.List;

/**
 * How a page was executed.
 *
 * @param nodeName the node that executed it
 * @param snapshotTime the time to find and open the version
 * @param totalTime the time on the node that received the request, forwarding included
 * @param preferredUrls the nodes that answer such a page without forwarding it
 */
public record PageSummary(
    String nodeName, Duration snapshotTime, Duration totalTime, List<URI> preferredUrls) {
  public PageSummary {
    preferredUrls = List.copyOf(preferredUrls);
  }
}
