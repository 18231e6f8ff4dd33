/** The record of what clients sent and received. It uses no product code. */
package io.revmirror.systemtests.faults.history;
