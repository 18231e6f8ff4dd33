/**
 * The leader's write path, which decides commit requests, procedures and backfill steps. {@link
 * io.revmirror.server.commit.CommitPipeline} is the entry point.
 */
package io.revmirror.server.commit;
