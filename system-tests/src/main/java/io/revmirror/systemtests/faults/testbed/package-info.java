/** The processes, files and network links that a fault test controls. */
package io.revmirror.systemtests.faults.testbed;
