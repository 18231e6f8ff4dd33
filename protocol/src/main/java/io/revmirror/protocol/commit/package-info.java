/** Client sessions, commits and their outcomes. */
package io.revmirror.protocol.commit;
