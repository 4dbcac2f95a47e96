package dev.lockstep.storage;

/** The last bytes of an object, and the size of the whole object. */
@SuppressWarnings("ArrayRecordComponent") // The caller owns the array; a copy would be wasted.
public record ObjectSuffix(byte[] bytes, long objectSize) {}
