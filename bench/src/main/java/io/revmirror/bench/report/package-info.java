/** Statistics over the workers' records, and their output. */
package io.revmirror.bench.report;
