/** Latency-against-load plots, generated from result files. */
package io.revmirror.bench.plot;
