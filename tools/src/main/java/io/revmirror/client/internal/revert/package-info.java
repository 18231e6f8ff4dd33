/** Finds the rows that a revert restores, and commits them. */
@NullMarked
package io.revmirror.client.internal.revert;

import org.jspecify.annotations.NullMarked;
