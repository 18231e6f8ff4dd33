/** Applications that use the public client API at random and record what they observe. */
package io.revmirror.systemtests.simulation.workload;
