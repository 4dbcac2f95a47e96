/** Compiles SQL to templates, which differ only in values. Knows no snapshot or file. */
@NullMarked
package dev.lockstep.query.sql.template;

import org.jspecify.annotations.NullMarked;
