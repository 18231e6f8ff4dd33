/** One load-generating process: its client, the tasks of a phase and what it records. */
package io.revmirror.bench.worker;
