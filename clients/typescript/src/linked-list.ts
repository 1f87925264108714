export interface Link<Value> {
  readonly value: Value;
  previous: Link<Value> | undefined;
  next: Link<Value> | undefined;
}

/**
 * A queue with removal, for what lives as long as one call. A Set would do, but V8 chains the tables that it has outgrown, which keeps
 * removed values alive until a full collection, and makes each minor one several times longer (journal/clients.md).
 */
export class LinkedList<Value> {
  first: Link<Value> | undefined;
  #last: Link<Value> | undefined;

  addValue(value: Value): Link<Value> {
    const link = { value, previous: this.#last, next: undefined };
    if (this.#last) this.#last.next = link;
    else this.first = link;
    return (this.#last = link);
  }

  /** Ignores a link that is removed already. */
  removeLink(link: Link<Value>): void {
    if (!link.previous && link !== this.first) return;
    if (link.previous) link.previous.next = link.next;
    else this.first = link.next;
    if (link.next) link.next.previous = link.previous;
    else this.#last = link.previous;
    link.previous = link.next = undefined;
  }

  takeFirst(): Value | undefined {
    const link = this.first;
    if (link) this.removeLink(link);
    return link?.value;
  }
}
