/** An input that the specification refuses. Any other exception is a defect in the checker. */
export class RefusalError extends Error {}

/** Throws a RefusalError with `reason` unless `condition` holds. */
export function refuseUnless(condition: boolean, reason: string): asserts condition {
  if (!condition) throw new RefusalError(reason);
}

/** Returns the result of `decode`, or undefined if it throws a RefusalError. */
export function catchRefusal<T>(decode: () => T): T | undefined {
  try {
    return decode();
  } catch (error) {
    if (error instanceof RefusalError) return undefined;
    throw error;
  }
}

/** Returns `items[index]`. The caller has already validated `index`. */
export function getElement<T>(items: ArrayLike<T>, index: number): T {
  const item = items[index];
  if (item === undefined) throw new RangeError(`index ${index} is outside an array of length ${items.length}`);
  return item;
}
