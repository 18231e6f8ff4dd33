/** The training run that creates a node's AOT cache. */
package io.revmirror.cli.training;
