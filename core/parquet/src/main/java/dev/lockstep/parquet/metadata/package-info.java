/** Parquet footers, schemas and their Thrift serialization. */
@NullMarked
package dev.lockstep.parquet.metadata;

import org.jspecify.annotations.NullMarked;
