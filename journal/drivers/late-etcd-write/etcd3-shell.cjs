// For each input line "KEY BYTE_COUNT", puts a row with a timeout of 2 s and prints the result.
const { Etcd3 } = require("etcd3");
const { NoopPolicy } = require("cockatiel");
const client = new Etcd3({
  hosts: process.argv[2],
  faultHandling: { global: new NoopPolicy() }, // Leaves only the retries of gRPC.
  defaultCallOptions: () => ({ deadline: Date.now() + 2000 }),
});
require("readline")
  .createInterface({ input: process.stdin })
  .on("line", (line) => {
    const [key, byteCount] = line.split(" ");
    client
      .put(key)
      .value("x".repeat(Number(byteCount)))
      .then(
        () => console.log("OK"),
        (error) => console.log(String(error).replaceAll("\n", " ")),
      );
  });
