/** Internal: copy-on-write counted B+trees of row ids, for key order and for indexes. */
package io.revmirror.engine.tree;
