/** Continuous backups: record one, query it, and revert changes with it. */
@NullMarked
package io.revmirror.client.history;

import org.jspecify.annotations.NullMarked;
