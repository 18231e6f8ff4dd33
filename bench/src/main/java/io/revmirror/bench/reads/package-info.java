/**
 * {@code bench reads}: a mirror's read times and memory per row, beside in-process collections that
 * hold the same data.
 */
package io.revmirror.bench.reads;
