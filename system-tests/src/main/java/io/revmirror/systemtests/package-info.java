/** Simulation, fault tests and multi-process tests. */
package io.revmirror.systemtests;
