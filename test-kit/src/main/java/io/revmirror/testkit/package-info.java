/**
 * A deterministic {@link io.revmirror.protocol.runtime.Environment}: simulated time, threads and
 * network. The classes are test sources, because they use the simulated disk of the engine's tests.
 */
package io.revmirror.testkit;
