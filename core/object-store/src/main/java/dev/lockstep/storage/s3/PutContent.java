package dev.lockstep.storage.s3;

import com.google.common.base.Suppliers;
import com.google.common.hash.Hashing;
import java.util.function.Supplier;
import software.amazon.awssdk.utils.Md5Utils;

/** The body of a PUT. All copies and retries share its digests, which are computed on first use. */
final class PutContent {
  private final byte[] bytes;
  private final Supplier<String> md5;
  private final Supplier<String> sha256;

  PutContent(byte[] bytes) {
    this.bytes = bytes;
    this.md5 = Suppliers.memoize(() -> Md5Utils.md5AsBase64(bytes));
    this.sha256 = Suppliers.memoize(() -> Hashing.sha256().hashBytes(bytes).toString());
  }

  byte[] getBytes() {
    return bytes;
  }

  String getMd5() {
    return md5.get();
  }

  String getSha256() {
    return sha256.get();
  }
}
