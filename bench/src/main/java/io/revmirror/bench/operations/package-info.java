/** Times each public client operation, one at a time, on unusual shapes of data. */
package io.revmirror.bench.operations;
