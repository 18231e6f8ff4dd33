/** A bare TCP echo, which shows what the machines and the network cost without the product. */
package io.revmirror.bench.echo;
