/**
 * A deterministic simulation of the production nodes and clients under faults. One seed decides the
 * configuration, the workload, the faults and the order of all events. Start at {@code Simulation}.
 */
package io.revmirror.systemtests.simulation;
