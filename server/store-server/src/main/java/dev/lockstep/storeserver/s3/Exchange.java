package dev.lockstep.storeserver.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.lockstep.storeserver.request.Payload;
import dev.lockstep.storeserver.request.S3Request;
import dev.lockstep.storeserver.request.SignatureChain;
import java.io.IOException;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Response;

/** An authenticated request and its response. */
record Exchange(S3Request request, SignatureChain signatures, Response response) {
  ByteString getObjectKey() {
    return StorageKeys.getObjectKey(request.bucket(), request.key());
  }

  Payload openPayload() {
    return new Payload(request, Content.Source.asInputStream(response.getRequest()), signatures);
  }

  void sendDocument(XmlDocument document) throws IOException {
    sendDocument(response, document);
  }

  /** Sends {@code document}, or completes a response that {@link #sendKeepAlive} began. */
  static void sendDocument(Response response, XmlDocument document) throws IOException {
    writeText(response, true, document.renderRoot());
  }

  /** Commits status 200 and sends whitespace, as S3 does during a slow operation. */
  void sendKeepAlive() throws IOException {
    writeText(response, false, " ");
  }

  private static void writeText(Response response, boolean isLast, String text) throws IOException {
    String declaration = "";
    if (!response.isCommitted()) {
      response.getHeaders().put(HttpHeader.CONTENT_TYPE, "application/xml");
      declaration = XmlDocument.DECLARATION;
    }
    Content.Sink.write(response, isLast, UTF_8.encode(declaration + text));
  }
}
