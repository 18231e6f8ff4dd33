/** Internal: tracks which epochs readers use, and frees memory that none of them can reach. */
package io.revmirror.engine.reclaim;
