/** The client processes, which generate load through the public APIs and record every call. */
package io.revmirror.systemtests.faults.worker;
