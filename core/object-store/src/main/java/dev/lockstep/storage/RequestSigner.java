package dev.lockstep.storage;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Multimaps;
import java.net.URI;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Signs S3 requests, so that the process that sends them needs no credentials. Blocking. */
@FunctionalInterface
public interface RequestSigner {
  /**
   * The head of a request. The names in {@code headers} become lower case.
   *
   * @param expiryTime when the store's clock ends the signature; null for 15 minutes from now
   */
  record Request(
      String method,
      URI uri,
      String region,
      Map<String, List<String>> headers,
      @Nullable Instant expiryTime) {
    public Request(String method, URI uri, String region, Map<String, List<String>> headers) {
      this(method, uri, region, headers, null);
    }

    public Request {
      ImmutableListMultimap.Builder<String, String> normalized = ImmutableListMultimap.builder();
      headers.forEach((name, values) -> normalized.putAll(Ascii.toLowerCase(name), values));
      headers = Multimaps.asMap(normalized.build());
    }
  }

  /** Returns the headers that authenticate {@code request}, whatever its body is. */
  Map<String, List<String>> signRequest(Request request);
}
