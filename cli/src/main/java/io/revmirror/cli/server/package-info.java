/** Commands that format and run one store node. */
package io.revmirror.cli.server;
