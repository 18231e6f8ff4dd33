/** Sends commit attempts to the leader and establishes their outcomes across leader changes. */
package io.revmirror.client.internal.commit;
