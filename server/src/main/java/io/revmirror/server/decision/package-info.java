/**
 * The decision on each write. {@link io.revmirror.server.decision.Committer} makes it, for every
 * kind of {@link io.revmirror.server.decision.WriteOperation}.
 */
package io.revmirror.server.decision;
