/** The fault test on real processes; docs/fault-test.md describes it. */
package io.revmirror.systemtests.faults;
