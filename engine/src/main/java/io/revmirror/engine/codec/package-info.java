/** Primitive encodings shared by every wire and disk format. */
package io.revmirror.engine.codec;
