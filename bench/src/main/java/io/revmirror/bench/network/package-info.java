/** Emulates a slow, lossy or broken network between the processes of one machine. */
package io.revmirror.bench.network;
