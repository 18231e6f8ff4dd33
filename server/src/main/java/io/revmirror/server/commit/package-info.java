/**
 * The leader's write path: admission, client sessions, batching and replies. {@link
 * io.revmirror.server.commit.CommitPipeline} is the entry point.
 */
package io.revmirror.server.commit;
