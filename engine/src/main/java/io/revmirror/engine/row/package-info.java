/** Internal: off-heap row versions, found by key or by row id. */
package io.revmirror.engine.row;
