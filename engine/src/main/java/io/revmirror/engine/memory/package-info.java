/** Internal: raw off-heap memory and its allocator. */
package io.revmirror.engine.memory;
