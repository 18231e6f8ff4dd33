/**
 * The process that starts a run, directs its phases, and merges and checks the workers' records.
 */
package io.revmirror.bench.coordinator;
