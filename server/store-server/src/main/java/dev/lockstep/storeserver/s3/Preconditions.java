package dev.lockstep.storeserver.s3;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import dev.lockstep.storeserver.proto.ObjectVersion;
import dev.lockstep.storeserver.request.S3Error;
import dev.lockstep.storeserver.request.S3Request;

/** Evaluates the If-Match and If-None-Match headers. */
final class Preconditions {
  private static final CharMatcher ETAG_PADDING = CharMatcher.anyOf("\" ");

  private Preconditions() {}

  static boolean satisfiesIfMatch(S3Request request, ObjectVersion version) {
    String etags = request.findHeader("if-match");
    return etags == null || matchesEtag(etags, version);
  }

  static boolean satisfiesIfNoneMatch(S3Request request, ObjectVersion version) {
    String etags = request.findHeader("if-none-match");
    return etags == null || !matchesEtag(etags, version);
  }

  /** Returns whether {@code version} exists and matches a list of ETags, quoted or not. */
  static boolean matchesEtag(String etags, ObjectVersion version) {
    return version.getExists()
        && Splitter.on(',')
            .trimResults(ETAG_PADDING)
            .splitToStream(etags)
            .anyMatch(etag -> etag.equals("*") || etag.equals(version.getEtag()));
  }

  static String quoteEtag(ObjectVersion version) {
    return '"' + version.getEtag() + '"';
  }

  static S3Error createFailure() {
    return new S3Error(
        S3Error.Code.PRECONDITION_FAILED, "the If-Match or If-None-Match condition does not hold");
  }
}
