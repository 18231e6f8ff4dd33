/** The {@code heavy} scenario: one client repeats an expensive request during the fleet load. */
package io.revmirror.bench.heavy;
