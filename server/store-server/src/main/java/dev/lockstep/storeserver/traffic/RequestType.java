package dev.lockstep.storeserver.traffic;

/** The classes of requests that S3 bills. POST and COPY are billed as PUT. */
public enum RequestType {
  PUT,
  GET,
  HEAD,
  LIST,
  DELETE;

  boolean isWrite() {
    return this == PUT || this == DELETE;
  }
}
