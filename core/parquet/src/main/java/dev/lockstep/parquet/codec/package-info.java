/** Value encodings and compression of Parquet pages. */
@NullMarked
package dev.lockstep.parquet.codec;

import org.jspecify.annotations.NullMarked;
