package dev.lockstep.input;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableList;
import com.google.common.io.Files;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.util.Arrays;

/** The file formats that can be loaded. Any of them may be compressed with gzip. */
public enum InputFormat {
  CSV("text/csv", "text/tab-separated-values", "csv", "tsv"),
  NDJSON("application/x-ndjson", "application/json", "ndjson", "jsonl", "json"),
  PARQUET("application/vnd.apache.parquet", "application/x-parquet", "parquet"),
  ARROW(
      "application/vnd.apache.arrow.stream",
      "application/vnd.apache.arrow.file",
      "arrow",
      "arrows",
      "feather",
      "ipc");

  private final String contentType;
  private final String otherContentType;
  private final ImmutableList<String> extensions;

  InputFormat(String contentType, String otherContentType, String... extensions) {
    this.contentType = contentType;
    this.otherContentType = otherContentType;
    this.extensions = ImmutableList.copyOf(extensions);
  }

  public String getContentType() {
    return contentType;
  }

  /** Returns the format of a media type, whose parameters are ignored. */
  public static InputFormat fromContentType(String contentType) {
    String mediaType = Ascii.toLowerCase(contentType.replaceFirst(";.*", "").strip());
    return Arrays.stream(values())
        .filter(
            format ->
                format.contentType.equals(mediaType) || format.otherContentType.equals(mediaType))
        .findFirst()
        .orElseThrow(
            () ->
                new LockstepException(
                    ErrorCode.INVALID_REQUEST,
                    "content type '%s' is not one of %s"
                        .formatted(
                            contentType,
                            Arrays.stream(values()).map(InputFormat::getContentType).toList())));
  }

  /** Returns whether {@code fileName} names a format that has bytes even if it has no rows. */
  public static boolean isNeverEmpty(String fileName) {
    String extension = Files.getFileExtension(Ascii.toLowerCase(fileName));
    return extension.equals("gz")
        || PARQUET.extensions.contains(extension)
        || ARROW.extensions.contains(extension);
  }

  /** Returns the format that the extension of {@code fileName}, before any {@code .gz}, names. */
  public static InputFormat fromFileName(String fileName) {
    String name = Ascii.toLowerCase(fileName).replaceFirst("\\.gz$", "");
    String extension = name.substring(name.lastIndexOf('.') + 1);
    return Arrays.stream(values())
        .filter(format -> format.extensions.contains(extension))
        .findFirst()
        .orElseThrow(
            () ->
                new LockstepException(
                    ErrorCode.INVALID_REQUEST,
                    "the extension of file '%s' is not one of %s"
                        .formatted(
                            fileName,
                            Arrays.stream(values())
                                .flatMap(format -> format.extensions.stream())
                                .toList())));
  }
}
