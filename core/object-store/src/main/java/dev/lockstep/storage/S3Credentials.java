package dev.lockstep.storage;

/** A static access key. */
public record S3Credentials(String accessKeyId, String secretAccessKey) {
  public S3Credentials {
    if (accessKeyId.isBlank() || secretAccessKey.isBlank()) {
      throw new IllegalArgumentException("accessKeyId and secretAccessKey must not be blank");
    }
  }

  @Override
  public String toString() {
    return "S3Credentials[accessKeyId=" + accessKeyId + "]";
  }
}
