/**
 * The boundary between logic and the operating system: threads, time, randomness, sockets and
 * files. {@link io.revmirror.protocol.runtime.SystemEnvironment} is the real implementation; the
 * deterministic simulation supplies another.
 */
package io.revmirror.protocol.runtime;
