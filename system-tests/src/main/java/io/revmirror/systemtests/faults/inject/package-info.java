/** The faults, and the schedule on which they overlap. */
package io.revmirror.systemtests.faults.inject;
