/** The commands and options that read a continuous backup. */
@NullMarked
package io.revmirror.cli.history;

import org.jspecify.annotations.NullMarked;
