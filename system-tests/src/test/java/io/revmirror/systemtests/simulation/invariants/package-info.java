/** The guarantees, each checked against the client history and the model at the end of a run. */
package io.revmirror.systemtests.simulation.invariants;
