/** Memory and disk quotas: what each node has and uses, and which writes the leader refuses. */
package io.revmirror.server.quota;
