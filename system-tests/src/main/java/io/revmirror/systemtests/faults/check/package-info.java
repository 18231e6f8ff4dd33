/** Checks a recorded history against P1-P11. It uses no product code. */
package io.revmirror.systemtests.faults.check;
