/**
 * {@code bench reads}: the time of each client operation and the memory per row, beside in-process
 * collections that hold the same data.
 */
package io.revmirror.bench.reads;
