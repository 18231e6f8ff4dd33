/** Threads, pacing, processes and measurements of the machine. */
package io.revmirror.bench.system;
