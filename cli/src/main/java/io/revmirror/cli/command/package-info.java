/** What all commands share: global options, output and error reporting. */
package io.revmirror.cli.command;
