/**
 * The answer checker: a history of what clients read and wrote, replayed in revision order against
 * a model made of arrays. Nothing here uses the engine, the server or the client.
 */
package io.revmirror.bench.check;
