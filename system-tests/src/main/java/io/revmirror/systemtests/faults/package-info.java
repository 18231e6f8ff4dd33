/** The fault test on real processes; docs/guarantees.md describes it. */
package io.revmirror.systemtests.faults;
