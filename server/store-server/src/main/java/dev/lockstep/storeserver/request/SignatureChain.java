package dev.lockstep.storeserver.request;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.security.MessageDigest;

/** Verifies the signature of a request, then of each chunk, which covers the one before it. */
public final class SignatureChain {
  static final String ALGORITHM = "AWS4-HMAC-SHA256";

  private static final HashCode EMPTY_HASH = Hashing.sha256().hashBytes(new byte[0]);

  private final HashFunction signer;
  private final String timestampAndScope;
  private String previousSignature = "";

  SignatureChain(HashFunction signer, String timestamp, String scope) {
    this.signer = signer;
    this.timestampAndScope = "\n" + timestamp + "\n" + scope + "\n";
  }

  void verifyRequest(String canonicalRequest, String signature) {
    verifySignature(ALGORITHM, hashText(canonicalRequest).toString(), signature);
  }

  void verifyChunk(HashCode chunkHash, String signature) {
    verifySignature(
        ALGORITHM + "-PAYLOAD",
        previousSignature + "\n" + EMPTY_HASH + "\n" + chunkHash,
        signature);
  }

  void verifyTrailer(String canonicalTrailer, String signature) {
    verifySignature(
        ALGORITHM + "-TRAILER", previousSignature + "\n" + hashText(canonicalTrailer), signature);
  }

  private void verifySignature(String algorithm, String subject, String signature) {
    String expected = signer.hashString(algorithm + timestampAndScope + subject, UTF_8).toString();
    if (!MessageDigest.isEqual(expected.getBytes(UTF_8), signature.getBytes(UTF_8))) {
      throw new S3Error(
          S3Error.Code.SIGNATURE_DOES_NOT_MATCH,
          "the signature does not match; check the secret access key");
    }
    previousSignature = signature;
  }

  private static HashCode hashText(String text) {
    return Hashing.sha256().hashString(text, UTF_8);
  }
}
