/** Checks a recorded history against P1-P10. It uses no product code. */
package io.revmirror.systemtests.faults.check;
