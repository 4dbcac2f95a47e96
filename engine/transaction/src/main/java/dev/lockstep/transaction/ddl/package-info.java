/** Turns DDL statements into changes of datasets, tables and views. */
@NullMarked
package dev.lockstep.transaction.ddl;

import org.jspecify.annotations.NullMarked;
