// The oracle of EcmaPatternTest. Each input line is a JSON array of a pattern and its inputs. Each
// output line is "error", or a digit for each input. A pattern without inputs gives the boundaries
// of the code points that it matches.
import { readFileSync } from "node:fs";

/** @param {RegExp} expression */
function listBoundaries(expression) {
  const boundaries = [];
  for (let codePoint = 0; codePoint <= 0x110000; codePoint++) {
    const matches = codePoint < 0x110000 && expression.test(String.fromCodePoint(codePoint));
    if (matches !== (boundaries.length % 2 === 1)) {
      boundaries.push(codePoint);
    }
  }
  return boundaries.join(",");
}

/** @param {string[]} request */
function answerRequest([source, ...inputs]) {
  let expression;
  try {
    expression = new RegExp(source, "u");
  } catch {
    return "error";
  }
  if (inputs.length === 0) {
    return listBoundaries(expression);
  }
  // V8's own search also starts inside a surrogate pair, which ECMA-262 does not allow.
  const search = new RegExp(`^[^]*?(?:${source})`, "u");
  return inputs.map((input) => Number(search.test(input))).join("");
}

const requests = readFileSync(0, "utf8").trimEnd().split("\n");
console.log(process.versions.unicode);
console.log(requests.map((line) => answerRequest(JSON.parse(line))).join("\n"));
