/**
 * Column bounds and the conservative filters that prune with them.
 *
 * <p>Bounds hold a minimum and a maximum per column, or all distinct values if there are at most 16
 * and they fit in 160 bytes. A value is encoded so that byte order is SQL order, and the encoding
 * survives widening. BOOLEAN, integers, DATE, timestamps and unscaled DECIMAL have one byte for
 * sign and length, then the significant two's-complement bytes. FLOAT and DOUBLE have the bits of
 * the double, flipped to sort, with -0.0 as 0.0 and NaN greatest. VARCHAR, JSON, BLOB and UUID have
 * their bytes; a bound above 40 bytes is truncated outward.
 *
 * <p>A column without bounds is never used to prune, and neither are its statistics in the footer.
 */
@NullMarked
package dev.lockstep.format.filter;

import org.jspecify.annotations.NullMarked;
