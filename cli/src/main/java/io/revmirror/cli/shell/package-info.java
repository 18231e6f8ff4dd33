/** The shell, which runs many commands on one client or mirror. */
package io.revmirror.cli.shell;
