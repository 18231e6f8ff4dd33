// Uses the npm etcd3 client against the endpoint in the first argument. EtcdClientsTest runs it.
import assert from "node:assert/strict";
import { Etcd3 } from "etcd3";

const client = new Etcd3({ hosts: process.argv[2] });
const store = client.namespace("npm/");

const watcher = await store.watch().prefix("devices/").withPreviousKV().create();
/** @type {Promise<string>} */
const deletedValue = new Promise((resolve) => {
  watcher.on("delete", (_, previous) => resolve(String(previous?.value)));
});

await store.put("devices/1").value('{"owner":"acme"}');
await store.put("devices/2").value('{"owner":"globex"}');
assert.deepEqual(await store.get("devices/1").json(), { owner: "acme" });
assert.deepEqual(await store.getAll().prefix("devices/").keys(), ["devices/1", "devices/2"]);

const creation = await store
  .if("devices/1", "Create", "==", 0)
  .then(store.put("devices/1"))
  .commit();
assert.equal(creation.succeeded, false);

/** @returns {Promise<unknown>} */
function incrementCounter() {
  return store.stm({ retries: 100 }).transact(async (transaction) => {
    const count = (await transaction.get("counter").number()) ?? 0;
    return transaction.put("counter").value(count + 1);
  });
}
await store.put("counter").value(0);
await Promise.all(Array.from({ length: 10 }, incrementCounter));
assert.equal(await store.get("counter").number(), 10);

await store.delete().key("devices/1");
assert.equal(await deletedValue, '{"owner":"acme"}');

const lease = store.lease(60);
await lease.put("session").value("open");
await lease.keepaliveOnce();
assert.equal(await store.get("session").string(), "open");
await lease.revoke();
assert.equal(await store.get("session").string(), null);

await watcher.cancel();
client.close();
console.log("passed");
