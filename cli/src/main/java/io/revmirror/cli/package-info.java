/** The revmirror command. */
package io.revmirror.cli;
