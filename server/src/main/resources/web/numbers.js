// Sums and decimals may have more digits than a browser's numbers, which would round them.

const SAFE_DIGITS = 15;

// Calculates as the nearest number, and prints with every digit.
class LongNumber {
  constructor(digits) {
    this.digits = digits;
  }

  valueOf() {
    return Number(this.digits);
  }

  toString() {
    return this.digits;
  }
}

export const parseExactly = (text) =>
  JSON.parse(text, (name, value, { source = "" } = {}) => {
    const mayBeRounded = typeof value === "number" && !Number.isSafeInteger(value) && /^-?[\d.]+$/.test(source);
    return mayBeRounded && source.length > SAFE_DIGITS ? new LongNumber(source) : value;
  });

export function exactly(value) {
  if (value === null) return "NULL";
  // An older browser does not give the digits to parseExactly.
  if (Number.isInteger(value) && !Number.isSafeInteger(value)) return `about ${value.toPrecision(6)}`;
  return String(value).replace(/\d+/, (whole) => BigInt(whole).toLocaleString("en-US"));
}
