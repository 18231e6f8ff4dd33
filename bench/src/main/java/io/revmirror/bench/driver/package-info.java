/** The small interface through which the benchmarks drive Revmirror or a peer system. */
package io.revmirror.bench.driver;
