// The JSON rules of docs/formats.md, section "Evidence file".
import { hexToBytes } from '@noble/curves/utils.js';
import { RefusalError, refuseUnless } from './refusal.ts';

/** Matches the strings, numbers and braces of a syntactically valid document. Group 2 marks a field name. */
const tokenPattern = /("[^"\\]*(?:\\.[^"\\]*)*")(\s*:)?|-?\d[\d.eE+-]*|[{}]/g;

/** Enforces the rules that JSON.parse hides: unique field names and plain decimal integers. */
function checkTokens(text: string): void {
  const openObjects: Set<string>[] = [];
  for (const [token, literal, colon] of text.matchAll(tokenPattern)) {
    if (token === '{') openObjects.push(new Set());
    else if (token === '}') openObjects.pop();
    else if (literal === undefined) refuseUnless(/^\d+$/.test(token), `the number ${token} is not plain decimal digits`);
    else if (colon !== undefined) {
      const name = JSON.parse(literal) as string;
      const names = openObjects.at(-1);
      refuseUnless(names !== undefined && !names.has(name), `the field name ${literal} is repeated`);
      names.add(name);
    }
  }
}

/** A JSON value with typed accessors. `path` names it in refusals. */
export class JsonValue {
  private constructor(
    private readonly value: unknown,
    private readonly path: string,
  ) {}

  static parseDocument(bytes: Uint8Array, documentName: string): JsonValue {
    let text: string;
    let value: unknown;
    try {
      // ignoreBOM keeps a byte order mark in the text, so that JSON.parse refuses it.
      text = new TextDecoder('utf-8', { fatal: true, ignoreBOM: true }).decode(bytes);
      value = JSON.parse(text);
    } catch (cause) {
      throw new RefusalError(`${documentName} is not JSON in UTF-8: ${String(cause)}`);
    }
    checkTokens(text);
    return new JsonValue(value, documentName);
  }

  /** Returns an object's fields, and refuses names outside `required` and `optional`. */
  readObject<Required extends string, Optional extends string = never>(required: Required[], optional: Optional[] = []) {
    const { value, path } = this;
    refuseUnless(typeof value === 'object' && value !== null && !Array.isArray(value), `${path} is not an object`);
    for (const name of required) refuseUnless(Object.hasOwn(value, name), `${path} lacks the field ${name}`);
    const knownNames: string[] = [...required, ...optional];
    const fields = Object.entries(value).map(([name, field]) => {
      refuseUnless(knownNames.includes(name), `${path} has the unknown field ${JSON.stringify(name)}`);
      return [name, new JsonValue(field, `${path}.${name}`)];
    });
    return Object.fromEntries(fields) as Record<Required, JsonValue> & Partial<Record<Optional, JsonValue>>;
  }

  readArray(): JsonValue[] {
    refuseUnless(Array.isArray(this.value), `${this.path} is not an array`);
    return this.value.map((element, index) => new JsonValue(element, `${this.path}[${index}]`));
  }

  readNullableArray(): JsonValue[] {
    return this.value === null ? [] : this.readArray();
  }

  readBoolean(): boolean {
    refuseUnless(typeof this.value === 'boolean', `${this.path} is not a boolean`);
    return this.value;
  }

  readString(): string {
    refuseUnless(typeof this.value === 'string', `${this.path} is not a string`);
    return this.value;
  }

  readInteger(minimum: number, maximum: number): number {
    const { value, path } = this;
    refuseUnless(typeof value === 'number' && value >= minimum && value <= maximum, `${path} is not an integer from ${minimum} to ${maximum}`);
    return value;
  }

  readHex(maximumSize: number): Uint8Array {
    const text = this.readString();
    refuseUnless(text.length % 2 === 0 && !/[^0-9a-f]/.test(text), `${this.path} is not lowercase hex`);
    refuseUnless(text.length <= 2 * maximumSize, `${this.path} has ${text.length / 2} bytes, above the limit ${maximumSize}`);
    return hexToBytes(text);
  }

  readFixedHex(size: number): Uint8Array {
    const bytes = this.readHex(size);
    refuseUnless(bytes.length === size, `${this.path} has ${bytes.length} bytes, expected ${size}`);
    return bytes;
  }
}
