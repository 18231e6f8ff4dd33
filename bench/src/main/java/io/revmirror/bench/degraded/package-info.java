/** The {@code degraded} scenario: one node or a few mirrors are slow but stay alive. */
package io.revmirror.bench.degraded;
