/** The {@code hot} scenario: the whole fleet contends for a few index entries. */
package io.revmirror.bench.hot;
