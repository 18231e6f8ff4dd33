/** A cluster of background processes on this machine. */
package io.revmirror.cli.cluster;
