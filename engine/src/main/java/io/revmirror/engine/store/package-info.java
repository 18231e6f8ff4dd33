/** Internal: the engine's implementation, which combines rows, trees and reclamation. */
package io.revmirror.engine.store;
