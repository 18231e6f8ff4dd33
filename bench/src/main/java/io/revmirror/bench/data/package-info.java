/** The seeded data set of the benchmarks and the distributions that select from it. */
package io.revmirror.bench.data;
