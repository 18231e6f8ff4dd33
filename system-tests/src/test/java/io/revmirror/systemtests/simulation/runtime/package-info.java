/** A single-threaded implementation of the runtime interfaces, driven by one seed. */
package io.revmirror.systemtests.simulation.runtime;
