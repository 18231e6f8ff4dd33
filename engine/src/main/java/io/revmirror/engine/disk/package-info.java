/** The file-system interface that all disk access goes through, and the snapshot file format. */
package io.revmirror.engine.disk;
