/** The files of a continuous backup, and the stream that fills them. */
@NullMarked
package io.revmirror.client.internal.history;

import org.jspecify.annotations.NullMarked;
